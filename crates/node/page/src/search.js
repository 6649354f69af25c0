// The search view.

import { answer, call, missing } from "./api.js";
import { Chart } from "./chart.js";
import { button, fill, h, moreButton } from "./dom.js";
import { exportButtons } from "./export.js";
import {
  isList,
  mayBeList,
  mayBeProse,
  withFieldValuesOnOneLine,
  withValuesOnOneLine,
} from "./list-guess.js";
import { queryBox } from "./query-box.js";
import { asQuery, narrow } from "./query-text.js";
import { Results, TABLE_ROWS_MAX } from "./results.js";
import { go, link } from "./route.js";
import { saveButton, savedSearches } from "./saved-searches.js";
import { requestScope, scopeControls } from "./scope.js";
import { sourcesWithLosses } from "./timeline.js";
import { showFields } from "./values.js";

const PAGE_LINES = 200;
const KEYS =
  "Enter searches. Outside the box, / returns to it, j and k move between lines, and Enter opens one.";

/** @type {import("./route.js").View} */
export function searchView(main, params, signal) {
  /** @type {import("./values.js").State} */
  const state = Object.fromEntries(params);
  const query = state.long ? (history.state?.text ?? "") : (state.q ?? "");
  const isSweep = state.as ? state.as === "list" : isList(query, true);
  const scope = scopeControls(params, signal, (isChosen) => query && (isChosen ? submit() : markStale()));
  const searchedScope = scope.choice();
  const box = queryBox(query, isSweep, () => requestScope(scope.state()), submit, signal);
  /** What the box and the controls say now, whether or not it has been searched. @returns {import("./values.js").State} */
  function typed() {
    const q = box.typed().trim() || "*";
    const column = q === query ? state.column : undefined;
    return { ...(box.holdsList() ? { q, as: "list", column } : asQuery(q)), ...scope.state() };
  }
  function submit() {
    go("search", typed());
  }
  const bar = h("div", "bar", box.element, ...scope.elements, button("Search", submit, "primary"));
  bar.onkeydown = (event) =>
    event.key === "Enter" && event.target instanceof HTMLInputElement ? submit() : undefined;
  if (!query) {
    const lost = "This link's text was too long to travel with it. Paste it again.";
    const advice = state.long ? h("div", "empty warn", lost) : h("div", "empty", KEYS);
    fill(main, bar, box.reading, advice, savedSearches(signal));
    return box.input.focus();
  }

  const here = { ...state, long: undefined, q: query };
  const request = { query, ...requestScope(state) };
  const columns = state.column?.split("\n");
  const sweep = { path: "sweep", body: { list: query, columns, ...requestScope(state) } };
  const { path, body } = isSweep ? sweep : { path: "search", body: request };
  const results = new Results(here, signal);
  const chart = new Chart(results, request, (from, to) =>
    go("search", { ...typed(), last: undefined, from, to }),
  );
  const fields = h("aside", { className: "fields", ariaLabel: "Fields" });
  /** What the buttons above the answer export. @type {() => import("./export.js").Question} */
  let exported = () => ({
    path,
    body: { ...body, ...results.allowance },
    columns: results.outline?.columns,
    shown: results.shown(),
  });
  const isStale = () => scope.choice() !== searchedScope;
  results.nextScope = () => (isStale() ? scope.state() : here);
  results.refine = (condition) => results.search(narrow(results.outline, condition));
  function markStale() {
    const stale = "The answer below is not for this range and these sources. Press Search.";
    main.querySelector(".outdated")?.remove();
    if (isStale()) box.reading.after(h("div", "outdated bar warn", stale));
    main.querySelectorAll("button.export").forEach((it) => it.toggleAttribute("disabled", isStale()));
  }
  /** For an answer that shows more than lines. @type {Promise<number | undefined> | undefined} */
  let newestLog;
  const end = answerEnd(state, results, () => newestLog);
  const actions = h(
    "div",
    "bar outcome",
    results.outcome,
    exportButtons(() => exported(), end),
    linkButton(state, end),
  );
  const unsaved = h("span", "warn");
  const save = () => draftRule(typed(), signal).catch((error) => fill(unsaved, error.message));
  if (!isSweep) actions.append(saveButton(typed), button("Save as rule", save), unsaved);
  fill(
    main,
    bar,
    box.reading,
    chart.element,
    actions,
    results.notice,
    h("div", "split", fields, results.body),
  );

  /** @param {import("./query-text.js").Outline} [outline] */
  function begin(outline) {
    const isPlain = Boolean(outline && !outline.stages);
    chart.element.hidden = !isPlain;
    if (outline && isPlain && !results.isAnswered) chart.begin(outline);
    if (!isPlain && !state.to) newestLog ??= newestTime(request, signal);
    return isSweep ? {} : { limit: isPlain ? PAGE_LINES : TABLE_ROWS_MAX };
  }
  /** List or query is a guess, and a list that runs as a query misses the lines that hold only some of it. */
  function sweepToo() {
    const swept = new Results(here, signal);
    swept.nextScope = results.nextScope;
    const ofSweep = () => ({ ...sweep, body: { ...sweep.body, ...swept.allowance }, shown: swept.shown() });
    const outcome = h("div", "bar outcome", swept.outcome);
    const parts = [outcome, swept.notice, swept.body];
    if (!state.to) newestLog ??= newestTime(request, signal);
    const why = results.isMistyped
      ? "This is no query. In case it is a list, here is each of its indicators by itself."
      : "No line holds all of these at once. For a list of indicators that is no all-clear, so here is each by itself.";
    if (results.lines.length) {
      const other =
        "The lines below hold all of these at once. In case this is a list, here is each by itself.";
      main.querySelector(".swept")?.remove();
      outcome.append(...exportButtons(ofSweep, end));
      results.notice.after(h("div", "swept", h("div", "bar quiet", other), ...parts));
    } else {
      exported = ofSweep;
      results.outcome.querySelector(".good")?.classList.replace("good", "warn");
      fill(results.body, h("div", "empty", why), ...parts);
    }
    const run = () => swept.run(sweep.path, sweep.body, run);
    run();
  }
  /** @param {string} [cursor] */
  async function showPage(cursor) {
    const asked = isSweep ? body : { ...request, cursor, fields: true };
    const summary = await results.run(path, asked, () => showPage(cursor), begin);
    if (results.isMistyped) {
      box.input.focus();
      if (mayBeProse(query)) sweepToo();
    }
    if (!summary) return;
    showFields(fields, results.lines, results);
    if (summary.cursor) {
      results.body.append(moreButton("Older lines", () => showPage(summary.cursor)));
    }
    const { outline } = results;
    if (!outline || outline.columns.length) void remarkOnLosses();
    if (!outline || outline.stages) return;
    const isDoubtful = results.lines.length
      ? mayBeList(withValuesOnOneLine(query))
      : mayBeList(withFieldValuesOnOneLine(query)) || mayBeProse(query);
    if (!cursor && isDoubtful) sweepToo();
    chart.update(outline, Boolean(summary.cursor));
  }
  /** What the index counts by itself never meets a deleted file, and so has no gap for it. */
  async function remarkOnLosses() {
    const asked = isSweep ? { ...request, query: "*" } : request;
    const names = await sourcesWithLosses(asked, [], signal).catch(() => []);
    const lack = `Log files of ${names.join(", ")} were deleted. Counts from the index may include lines that cannot be read.`;
    if (names.length && !columns) results.remark(h("span", "warn", lack));
  }
  if (columns) results.remark(`Only these columns are swept: ${columns.join(", ")}.`);
  showPage();
}

/** @param {import("./values.js").State} state @param {AbortSignal} signal */
async function draftRule(state, signal) {
  const request = { query: state.q, ...requestScope(state) };
  const outline = (query = state.q) => call("outline", { body: { ...request, query }, signal });
  const typed = await outline();
  const counts = /\|\s*(count|stats)\b/i.test(typed.stages) ? "yes" : undefined;
  // Other stages only arrange the lines, and a rule takes none of them.
  const query = counts || !typed.stages ? state.q : typed.matching || "*";
  const { for_rule = query } = query === state.q ? typed : await outline(query);
  if (for_rule === null)
    throw new Error("A rule cannot test @file, since files are renamed. Search without it.");
  // The node knows which sources the query's @source, or a pattern, leaves.
  const isResolved = for_rule !== query || state.sources?.includes("*");
  const named = isResolved ? await call("explain", { body: request, signal }) : undefined;
  const sources = named?.sources.join(",") ?? state.sources;
  go("rules", { query: for_rule, sources, counts, resolved: named && "yes" });
}

/** The latest time that a gap may hide. Of one with no end, that is now. @param {import("./api.js").Uncovered} gap */
const endOf = ({ from, to }) =>
  to.startsWith("2262") ? Math.max(Date.now(), Date.parse(from)) : Date.parse(to);

/** @param {number[]} times */
const latest = (times) => times.reduce((a, b) => Math.max(a, b), -Infinity);

/** Of any line in the request's scope, even one that cannot be read. Nothing if that is not known. @param {object} request @param {AbortSignal} signal */
function newestTime(request, signal) {
  /** @type {number[]} */
  const times = [];
  const body = { ...request, query: "*", limit: 1 };
  return answer("search", { body, signal }, (event) => event.time && times.push(Date.parse(event.time))).then(
    (summary) => latest([...times, ...missing(summary).map(endOf)]),
    () => undefined,
  );
}

/**
 * @param {import("./values.js").State} state @param {Results} results
 * @param {() => Promise<number | undefined> | undefined} newestLog for an answer that shows more than lines
 */
function answerEnd(state, results, newestLog) {
  const searched = Date.now();
  /** An open range is closed, so that newer lines do not change a link or an export, once it is known where. */
  return async () => {
    if (state.to) return state.to;
    const [line] = results.lines;
    const newest = await (newestLog() ?? (line ? Date.parse(line.time) : -Infinity));
    if (!results.isAnswered || newest === undefined) return undefined;
    // This browser's clock may be behind the logs', so it has a say only if there is no line.
    // Without its gaps the link would look complete.
    return new Date(
      latest([newest > -Infinity ? newest : searched, ...missing(results).map(endOf)]) + 1,
    ).toISOString();
  };
}

/** @param {import("./values.js").State} state @param {() => Promise<string | undefined>} end */
function linkButton(state, end) {
  const copy = button("Copy link", async () => {
    const { href } = new URL(link("search", { ...state, last: undefined, to: await end() }), location.href);
    const copied = await navigator.clipboard?.writeText(href).then(
      () => true,
      () => false,
    );
    if (copied) fill(copy, "Copied");
    else prompt("Copy this link", href);
  });
  if (state.long) Object.assign(copy, { disabled: true, title: "This text is too long for a link" });
  return copy;
}
