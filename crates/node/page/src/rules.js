// The rules view: the saved rules, beside the editor.

import { list, mayPass } from "./api.js";
import { button, fill, h, moreButton, select, sentence, showFailure, table } from "./dom.js";
import { count, counted, time } from "./format.js";
import { go, link } from "./route.js";
import { drafts } from "./rule-drafts.js";
import { editor } from "./rule-editor.js";
import { whenNodeAnswers } from "./status.js";

const RULES_SHOWN_MAX = 500;

/** The list's filter and place outlast opening a rule. */
const filter = { words: "", fed: "", most: RULES_SHOWN_MAX, scrolled: 0 };

/** @type {import("./route.js").View} */
export function rulesView(main, params, signal) {
  const words = h("input", {
    value: filter.words,
    placeholder: "Filter by title, ID or tag",
    ariaLabel: "Filter",
    size: 30,
  });
  const fed = select(
    "Fed",
    [
      ["", "All rules"],
      ["yes", "Fed by a source"],
      ["no", "Fed by none"],
      ["noisy", "Noisiest first"],
    ],
    filter.fed,
  );
  const [total, body] = [h("span", "grow quiet"), h("div", "scroll")];
  const unsaved = h("span", "drafts values warn");
  function showDrafts() {
    const links = [...drafts()].map(([key, { address, text }]) =>
      h("a", { href: link("rules", address) }, address.id ?? text.match(/^id: *(\S+)/m)?.[1] ?? key),
    );
    fill(unsaved, links.length > 0 && "Unsaved:", links);
  }
  addEventListener("drafts", showDrafts, { signal });
  showDrafts();
  const bar = h(
    "div",
    "bar outcome",
    words,
    fed,
    total,
    unsaved,
    button("New rule", () => go("rules", { query: "user=root" })),
  );
  fill(
    main,
    bar,
    h("div", "split", body, (params.has("id") || params.has("query")) && editor(params, signal, reload)),
  );

  /** By rule, once it is known. @type {Map<string, any> | undefined} */
  let noise;
  /** @param {any[]} rules */
  function show(rules, most = RULES_SHOWN_MAX) {
    Object.assign(filter, { words: words.value, fed: fed.value, most });
    const sought = words.value.toLowerCase().split(/\s+/);
    const named = rules.filter((rule) => {
      const names = [rule.id, rule.title, ...rule.tags].join(" ").toLowerCase();
      return sought.every((word) => names.includes(word));
    });
    const chosen = named.filter(
      (rule) => !["yes", "no"].includes(fed.value) || (fed.value === "yes") === rule.fed_by.length > 0,
    );
    const alertsOf = (/** @type {any} */ rule) => noise?.get(rule.id)?.alerts ?? 0;
    if (fed.value === "noisy") chosen.sort((a, b) => alertsOf(b) - alertsOf(a));
    const rows = chosen
      .slice(0, most)
      .map((rule) => [
        h("a", { href: link("rules", { id: rule.id }) }, rule.title),
        h("span", rule.level, rule.level),
        [
          feeding(rule),
          expiry(rule),
          rule.progress?.warning && sentence("bad", rule.progress.warning),
          ...(rule.hints ?? []).map((/** @type {string} */ hint) => sentence("warn", hint)),
        ],
        String(rule.version),
        h("a", { href: link("alerts", { rule: rule.id }) }, "alerts"),
        noise && rule.kind !== "filter" && noiseOf(noise.get(rule.id)),
      ]);
    fill(total, `${count(rows.length)} of ${count(rules.length)} shown`);
    const more = chosen.length > most && moreButton("More rules", () => show(rules, most + RULES_SHOWN_MAX));
    fill(
      body,
      table(["Rule", "Level", "Fed by", "Version", "", noise ? "Live alerts, last week" : ""], rows),
      more,
    );
  }
  function reload() {
    list("rules", { signal }).then(
      (rules) => {
        words.oninput = fed.onchange = () => show(rules);
        show(rules, filter.most);
        body.scrollTop = filter.scrolled;
        body.onscroll = () => (filter.scrolled = body.scrollTop);
        // The list is of use without it, and a limited token is refused it.
        list("rule-noise", { signal }).then(
          (all) => {
            noise = new Map(all.map((it) => [it.rule, it]));
            show(rules, filter.most);
          },
          (error) => mayPass(error) || fed.querySelector("[value=noisy]")?.remove(),
        );
      },
      (error) => {
        showFailure(body)(error);
        if (mayPass(error)) whenNodeAnswers(reload, signal);
      },
    );
  }
  reload();
}

/** @param {any} rule */
function feeding({ error, enabled, fed_by, needs_logsource }) {
  if (error) return h("span", "bad", error);
  return enabled === false
    ? h("span", "warn", "disabled")
    : fed_by.join(", ") ||
        h("span", "warn", needs_logsource ? "no source has this logsource setting" : "no source");
}

/** @param {{expires?: string}} rule */
function expiry({ expires }) {
  if (!expires) return null;
  const [end, isOver] = [time(expires).slice(0, 16), Date.parse(expires) <= Date.now()];
  return h("div", isOver ? "warn" : "quiet", isOver ? `expired ${end} UTC` : `an exception until ${end} UTC`);
}

/** @param {{alerts: number, true_positive: number, open: number}} [noise] */
function noiseOf(noise) {
  if (!noise) return h("span", "quiet", "none");
  const closed = noise.alerts - noise.open;
  return (
    counted(noise.alerts, "alert") +
    (closed ? `; ${count(noise.true_positive)} true of ${count(closed)} closed` : "")
  );
}
