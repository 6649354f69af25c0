// The alerts view: each recorded match, with its evidence and how far its delivery has come.

import { AlertFeed, lister } from "./alert-feed.js";
import { call, list as listOf, mayPass } from "./api.js";
import { arrange, button, fill, h, row, select, showFailure, update } from "./dom.js";
import { count, counted, LEVELS, text, time } from "./format.js";
import { evidence, timeOf } from "./line.js";
import { readings } from "./readings.js";
import { RecentAlerts } from "./recent-alerts.js";
import { go, link } from "./route.js";
import { watchStatus, whenNodeAnswers } from "./status.js";
import { bulkButton, stateOf, triagePanel } from "./triage.js";

const PAGE_ALERTS = 200;
const TITLES_OFFERED_MAX = 10;

/** Ties go to the newest line. @type {Record<string, [name: string, compare: (a: any, b: any) => number]>} */
const ORDERS = {
  "": ["Last recorded first", (a, b) => Date.parse(b.recorded_at) - Date.parse(a.recorded_at)],
  newest: ["Newest first", () => 0],
  oldest: ["Oldest first", (a, b) => Date.parse(a.time) - Date.parse(b.time)],
  level: ["Highest level first", (a, b) => LEVELS.indexOf(b.level) - LEVELS.indexOf(a.level)],
  rule: ["By rule", (a, b) => a.title.localeCompare(b.title)],
  source: ["By source", (a, b) => a.source.localeCompare(b.source)],
};

/** @param {string} text */
const folded = (text) => text.normalize().toLowerCase();

/** @param {string} words @param {string} order @returns {import("./alert-feed.js").Choice} */
function choiceOf(words, order) {
  const [, compare] = ORDERS[order] ?? ORDERS[""];
  const holds = (/** @type {string} */ text) => folded(text).includes(folded(words));
  return {
    wants: ({ title, rule, tags, indicator = "", raw }) =>
      !words ||
      holds(`${title} ${rule} ${tags} ${indicator}`) ||
      [...readings(raw)].some(({ text }) => holds(text)),
    compare: (a, b) => compare(a, b) || Date.parse(b.time) - Date.parse(a.time),
  };
}

/** @type {import("./route.js").View} */
export function alertsView(main, params, signal) {
  const id = params.get("id");
  if (id) return showAlert(main, id, signal);
  /** @param {string} name @param {string} label */
  const box = (name, label) =>
    h("input", { value: params.get(name) ?? "", placeholder: label, ariaLabel: label, title: label });
  /** @param {string} name @param {string} label @param {string[][]} options */
  const choice = (name, label, options) => select(label, options, params.get(name) ?? "");
  const levels = LEVELS.slice(1).map((level) => [level, `${level} and above`]);
  const forNode = {
    status: choice("status", "Status", [
      ["", "Open and closed"],
      ["open", "Open"],
      ["closed", "Closed"],
    ]),
    assignee: Object.assign(box("assignee", "Assigned to"), { size: 12 }),
    rule: box("rule", "Rule ID or title"),
    source: box("source", "Source"),
    min_level: choice("min_level", "Level", [["", "Any level"], ...levels]),
    historical: choice("historical", "Kind", [
      ["", "Live and historical"],
      ["false", "Live"],
      ["true", "Historical"],
    ]),
    unrouted: choice("unrouted", "Routing", [
      ["", "Any routing"],
      ["true", "No destination"],
    ]),
    // Links give these, and each has a box for as long as it holds.
    ...Object.fromEntries(
      ["destination", "group", "range"]
        .filter((name) => params.get(name))
        .map((name) => [name, box(name, `Only this ${name}`)]),
    ),
  };
  const orders = Object.entries(ORDERS).map(([key, [name]]) => [key, name]);
  const forPage = { words: box("words", "Text in title or line"), sort: choice("sort", "Order", orders) };
  /** @param {Record<string, {value: string}>} controls */
  const values = (controls) =>
    Object.fromEntries(
      Object.entries(controls)
        .map(([name, { value }]) => [name, value.trim()])
        .filter(([, value]) => value),
    );
  const state = () => values({ ...forNode, ...forPage });
  /** The view is drawn anew, so the focus is put back where it has gone by then. */
  const refilter = () =>
    setTimeout(() => {
      if (signal.aborted) return;
      const label = document.activeElement?.ariaLabel;
      go("alerts", state());
      /** @type {HTMLElement | null} */ (main.querySelector(`[aria-label="${label}"]`))?.focus();
    });
  for (const control of Object.values(forNode)) control.onchange = refilter;
  for (const control of Object.values(forPage)) {
    control.oninput = () => {
      history.replaceState(history.state, "", link("alerts", state()));
      chosen = choiceOf(forPage.words.value.trim(), forPage.sort.value);
      choose();
    };
  }

  const [total, notice, list, end] = [
    h("span", { className: "grow quiet", role: "status" }),
    h("div", "notice"),
    h("div"),
    h("div"),
  ];
  const controls = [...Object.values(forNode), ...Object.values(forPage)];
  const failure = h("div", "notice");
  const openIds = () =>
    feed
      .first(shownMax)
      .filter(({ status }) => status === "open")
      .map(({ id }) => id);
  const bar = h("div", "bar outcome filters", ...controls, total, bulkButton(openIds, failure));
  fill(main, bar, notice, failure, h("div", "scroll", list, end));

  const filter = values(forNode);
  let chosen = choiceOf(forPage.words.value.trim(), forPage.sort.value);
  let shownMax = PAGE_ALERTS;
  /** Kept, so that a row stays open while others arrive. @type {Map<string, HTMLElement>} */
  let rows = new Map();
  let feeding = new AbortController();
  // Any other order, and the text filter, are of all alerts and must read them all.
  const wantsRecent = () => !forPage.words.value.trim() && !forPage.sort.value;
  function newFeed() {
    const list = lister(filter, AbortSignal.any([signal, feeding.signal]));
    return wantsRecent() ? new RecentAlerts(list, shownMax) : new AlertFeed(list, chosen, shownMax);
  }
  let feed = newFeed();
  /** The feed that is being read. @type {typeof feed | undefined} */
  let reading;
  /** @type {number | undefined} */
  let everRecorded;
  /** @type {Promise<Node> | undefined} */
  let whyEmpty;
  /** The status's counts when all that is shown was last up to date. @type {string | undefined} */
  let seen;

  let isChosenAnew = false;

  function choose() {
    isChosenAnew = true;
    seen = undefined;
    if (wantsRecent() || feed instanceof RecentAlerts || !feed.choose(chosen, shownMax)) startAfresh();
    show();
  }

  function startAfresh() {
    feeding.abort();
    feeding = new AbortController();
    feed = newFeed();
    read();
  }

  function show() {
    if (feed instanceof RecentAlerts && !feed.isWhole) return fill(total, "Reading…");
    const shown = feed.first(shownMax);
    // One that is being read stays, although newer ones have pushed it out.
    const opened = [...rows].filter(([, element]) => element.hasAttribute("open") && !isChosenAnew);
    isChosenAnew = false;
    rows = new Map(
      shown.map((alert) => [alert.id, withDelivery(rows.get(alert.id) ?? alertRow(alert, signal), alert)]),
    );
    opened.forEach(([id, element]) => rows.set(id, element));
    // A browser keeps its place only in a list that has been scrolled.
    const top = () => opened[0]?.[1].getBoundingClientRect().top ?? 0;
    const before = top();
    arrange(list, [...rows.values()]);
    list.parentElement?.scrollBy(0, top() - before);
    fill(total, extent());
    const more = button("More alerts", () => {
      shownMax += PAGE_ALERTS;
      choose();
    });
    if (feed.total > shownMax) update(end, h("div", "bar", more));
    else if (!feed.isWhole || feed.total) fill(end);
    else (whyEmpty ??= explainEmpty(state(), signal)).then((why) => feed.total || fill(end, why));
  }

  function extent() {
    if (feed instanceof AlertFeed || feed.total <= shownMax)
      return (
        counted(feed.total, "alert") + (feed.isWhole ? "" : " so far; those still being read may come first")
      );
    const all = !Object.keys(filter).length && everRecorded;
    return `the ${count(shownMax)} recorded last${all ? `, of ${counted(all, "alert")} so far` : "; there are more"}`;
  }

  /** @param {string} [counts] */
  async function read(counts) {
    const mine = (reading = feed);
    seen = counts;
    try {
      do {
        await mine.read();
        show();
      } while (!mine.isWhole);
      if (mine instanceof AlertFeed) await mine.readDeliveries(shownMax);
      fill(notice);
      show();
    } catch (error) {
      const { name, message } = /** @type {Error} */ (error);
      if (name === "AbortError") return;
      seen = undefined;
      const doubt = mayPass(error) ? "What is shown may be out of date: " : "";
      fill(notice, h("pre", { className: "bad", role: "alert" }, doubt + message));
    } finally {
      if (reading === mine) reading = undefined;
    }
  }

  /** @type {number | undefined} */
  let triageVersion;
  function afterTriage() {
    // A feed that keeps what it has read would not notice that an alert has left such a filter, or joined it.
    if (feed instanceof AlertFeed && (filter.status || filter.assignee)) startAfresh();
    else if (!reading) read();
  }
  addEventListener("triaged", afterTriage, { signal });
  watchStatus(({ status, silence }) => {
    // A token that is limited to some sources is not given these counts, and has to look.
    const delivery = status?.destinations?.map((/** @type {any} */ it) => [
      it.name,
      it.delivered,
      it.backlog,
      it.withheld,
    ]);
    everRecorded = status?.alerts_recorded;
    const counts = delivery && JSON.stringify([status.alerts_recorded, status.triage_version, delivery]);
    if (reading || silence) return;
    const isOutdated = triageVersion !== undefined && triageVersion !== status?.triage_version;
    triageVersion = status?.triage_version;
    if (isOutdated) return afterTriage();
    // The counts may be ahead of the listed states.
    if (!counts || counts !== seen || feed.first(shownMax).some(isPending)) read(counts);
  }, signal);
}

/** @param {HTMLElement} main @param {string} id @param {AbortSignal} signal */
function showAlert(main, id, signal) {
  const body = h("div", "scroll");
  fill(main, h("div", "bar outcome", h("a", { href: link("alerts") }, "All alerts")), body);
  /** @type {HTMLElement | undefined} */
  let shown;
  const read = () =>
    call(`alerts/${encodeURIComponent(id)}`, { signal }).then(
      (alert) => {
        if (!shown) fill(body, (shown = Object.assign(alertRow(alert, signal), { open: true })));
        withDelivery(shown, alert);
        if (isPending(alert)) whenNodeAnswers(read, signal);
      },
      (error) => {
        if (!shown) showFailure(body)(error);
        if (mayPass(error)) whenNodeAnswers(read, signal);
      },
    );
  read();
}

/** A rule that does not exist has no alerts, which must not look like a quiet one. @param {Record<string, string>} state @param {AbortSignal} signal */
async function explainEmpty(state, signal) {
  const ofList = (/** @type {any} */ { name }) => ({ id: `list/${name}`, title: name });
  const saved = () =>
    state.rule.startsWith("list/")
      ? listOf("lists", { signal }).then((all) => all.map(ofList))
      : listOf("rules", { signal });
  const rules = state.rule ? await saved().catch(() => null) : null;
  if (!rules || rules.some(({ id }) => id === state.rule))
    return h("div", "empty", "No such alert has been recorded.");
  const titled = rules.filter(({ title }) => folded(title).includes(folded(state.rule)));
  const exact = titled.filter(({ title }) => folded(title) === folded(state.rule));
  if (exact.length === 1) location.replace(link("alerts", { ...state, rule: exact[0].id }));
  return h(
    "div",
    "empty",
    h("div", "warn", `No saved rule has this ID.${titled.length ? " These have it in their titles:" : ""}`),
    titled
      .slice(0, TITLES_OFFERED_MAX)
      .map(({ id, title }) => h("div", {}, h("a", { href: link("alerts", { ...state, rule: id }) }, title))),
    titled.length > TITLES_OFFERED_MAX &&
      h("div", "", `and ${count(titled.length - TITLES_OFFERED_MAX)} more`),
    h(
      "a",
      { href: link("alerts", { ...state, rule: undefined, words: state.rule }) },
      "Look for this text in all alerts, those of removed rules too",
    ),
  );
}

/** @param {any} alert */
const isPending = (alert) => Object.values(alert.delivery ?? {}).includes("pending");

/** @param {HTMLElement} element @param {any} alert */
function withDelivery(element, alert) {
  // A row may have room for only the first.
  const waitingFirst = Object.entries(alert.delivery ?? {}).sort(
    ([, a], [, b]) => Number(b === "pending") - Number(a === "pending"),
  );
  const states = [
    ...waitingFirst.map(([name, state]) => `${name}: ${state}`),
    ...Object.entries(alert.former_delivery ?? {}).map(([name, state]) => `${name} (removed): ${state}`),
  ];
  const delivery =
    states.join(", ") || (alert.unrouted && (alert.historical ? "withheld" : "no destination"));
  update(
    /** @type {Element} */ (element.querySelector(".delivery")),
    h("span", { className: isPending(alert) ? "warn" : "quiet", title: delivery || "" }, delivery),
  );
  return withState(element, alert);
}

/** @param {HTMLElement} element @param {any} alert */
function withState(element, alert) {
  update(/** @type {Element} */ (element.querySelector(".state")), stateOf(alert));
  element.classList.toggle("closed", alert.status === "closed");
  return element;
}

/** @param {any} alert */
function linkToCause({ rule, rule_version, indicator }) {
  return indicator
    ? link("lists", { name: rule.replace("list/", ""), contains: indicator })
    : link("rules", { id: rule, matched: String(rule_version) });
}

/** @param {any} alert @param {AbortSignal} signal @returns {HTMLElement} */
function alertRow(alert, signal) {
  const summary = [
    timeOf({ time: alert.time, time_guessed: alert.time_guessed || alert.times_guessed }),
    h("span", `level ${alert.level}`, alert.level),
    h(
      "span",
      { className: "title", title: alert.title },
      alert.indicator && `${alert.indicator} · `,
      alert.title,
    ),
    h("span", "source", alert.source),
    h("span", "grow quiet", alert.raw.slice(0, 300)),
    h("span", "delivery"),
    h("span", "state"),
  ];
  const element = row(summary, () => {
    /** @type {[string, import("./dom.js").One][]} */
    const facts = [
      ["title", alert.title],
      ["rule", h("a", { href: linkToCause(alert) }, alert.rule)],
      ["version", !alert.indicator && String(alert.rule_version)],
      ["indicator", alert.indicator],
      ["listed as", alert.indicator && alert.row && alert.row !== alert.indicator && text(alert.row)],
      ...Object.entries(alert.first_seen ?? {}).map(
        ([name, value]) => /** @type {[string, string]} */ ([`first seen ${name}`, text(value)]),
      ),
      ["unconfirmed", alert.unconfirmed],
      ["period", alert.period && `${time(alert.period.from)} to ${time(alert.period.to)}`],
      ["searched", alert.period && alert.counted_sources.join(", ").replace("*", "every source")],
      ...Object.entries((alert.period && alert.row) || {}).map(
        ([name, value]) => /** @type {[string, string]} */ ([name, text(value)]),
      ),
      [
        "stands for",
        alert.flood &&
          `${alert.flood.partial ? "at least " : ""}${count(alert.flood.count)} old lines, from ${time(alert.flood.first_seen)} on`,
      ],
      ["author", alert.author],
      ["tags", alert.tags.join(", ")],
      [
        "counted",
        alert.window &&
          `${text(alert.window.value)} for ${alert.window.group.map((/** @type {string[]} */ pair) => pair.join("=")).join(", ") || "all"}${alert.times_guessed ? "; some of their times are guesses" : ""}`,
      ],
      [
        "recorded",
        `${time(alert.recorded_at)}${alert.historical ? `, from a file that was there before its ${alert.indicator ? "entry or " : ""}source was added` : ""}`,
      ],
      [
        "group",
        alert.group &&
          h("a", { href: link("alerts", { rule: alert.rule, group: alert.group }) }, "alerts like it"),
      ],
      ["alert", h("a", { href: link("alerts", { id: alert.id }) }, alert.id)],
    ];
    const listed = facts
      .filter(([, value]) => value)
      .flatMap(([name, value]) => [h("dt", {}, name), h("dd", {}, value)]);
    return [
      h("dl", {}, ...listed),
      // A row is of no one line.
      ...(alert.period && !alert.file ? [h("pre", {}, alert.raw)] : evidence(alert, null, alert.id)),
      ...triagePanel(alert.id, (now) => withState(element, now), signal),
    ];
  });
  return element;
}
