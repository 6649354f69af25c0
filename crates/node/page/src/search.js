// The search view.

import { answer, missing } from "./api.js";
import { button, fill, h, moreButton, showFailure } from "./dom.js";
import { exportAnswer } from "./export.js";
import { histogram } from "./histogram.js";
import { isList, mayBeList, withValuesOnOneLine } from "./list-guess.js";
import { queryBox } from "./query-box.js";
import { asQuery } from "./query-text.js";
import { Results, TABLE_ROWS_MAX } from "./results.js";
import { go, link } from "./route.js";
import { requestScope, scopeControls } from "./scope.js";
import { countTimeline, timelineOfLines } from "./timeline.js";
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
  const scope = scopeControls(params, signal);
  const box = queryBox(query, isSweep, () => requestScope(scope.state()), submit, signal);
  function submit() {
    const q = box.typed().trim() || "*";
    go("search", { ...(box.holdsList() ? { q, as: "list" } : asQuery(q)), ...scope.state() });
  }
  const bar = h("div", "bar", box.element, ...scope.elements, button("Search", submit, "primary"));
  bar.onkeydown = (event) =>
    event.key === "Enter" && event.target instanceof HTMLInputElement ? submit() : undefined;
  if (!query) {
    const lost = "This link's text was too long to travel with it. Paste it again.";
    fill(main, bar, box.reading, state.long ? h("div", "empty warn", lost) : h("div", "empty", KEYS));
    return box.input.focus();
  }

  const here = { ...state, long: undefined, q: query };
  const request = { query, ...requestScope(state) };
  const [path, body] = isSweep ? ["sweep", { list: query, ...requestScope(state) }] : ["search", request];
  const results = new Results(here, signal);
  const chart = histogram((from, to) => go("search", { ...here, last: undefined, from, to }));
  chart.element.hidden = true;
  const fields = h("aside", { className: "fields", ariaLabel: "Fields" });
  const download = (/** @type {"csv" | "jsonl"} */ format) => () =>
    exportAnswer(format, path, { ...body, ...results.allowance }, signal).then(
      (caveat) => caveat && results.notice.append(h("div", "warn", caveat)),
      showFailure(results.notice),
    );
  /** For an answer that shows no lines. @type {Promise<number | undefined> | undefined} */
  let newestLog;
  const actions = h(
    "div",
    "bar outcome",
    results.outcome,
    button("Export CSV", download("csv")),
    button("JSON", download("jsonl")),
    linkButton(state, results, () => newestLog),
  );
  if (!isSweep) actions.append(button("Save as rule", () => go("rules", { query, sources: state.sources })));
  fill(
    main,
    bar,
    box.reading,
    chart.element,
    actions,
    results.notice,
    h("div", "split", fields, results.body),
  );

  /** @type {import("./timeline.js").Timeline | undefined} */
  let counted;
  /** @param {import("./query-text.js").Outline} outline @param {import("./timeline.js").Timeline} ofLines */
  const countAll = (outline, ofLines) =>
    countTimeline({ ...request, ...results.allowance }, outline, ofLines, results.scans, signal).then(
      (timeline) => {
        counted = timeline;
        chart.draw(counted, missing(results));
      },
      showFailure(results.notice),
    );

  /** @param {import("./query-text.js").Outline} [outline] */
  function begin(outline) {
    const isPlain = Boolean(outline && !outline.stages);
    chart.element.hidden = !isPlain;
    if (!isPlain && !state.to) newestLog ??= newestTime(request, signal);
    return isSweep ? {} : { limit: isPlain ? PAGE_LINES : TABLE_ROWS_MAX };
  }
  /** List or query is a guess, and a list that runs as a query misses the lines that hold only some of it. */
  function sweepToo() {
    const swept = new Results(here, signal);
    const parts = [h("div", "bar outcome", swept.outcome), swept.notice, swept.body];
    const why =
      "No line holds all of these at once. For a list of indicators that is no all-clear, so here is each by itself.";
    if (results.lines.length) {
      const other =
        "The lines below hold all of these at once. In case this is a list, here is each by itself.";
      main.querySelector(".swept")?.remove();
      results.notice.after(h("div", "swept", h("div", "bar quiet", other), ...parts));
    } else fill(results.body, h("div", "empty", why), ...parts);
    const run = () => swept.run("sweep", { list: query, ...requestScope(state) }, run);
    run();
  }
  /** @param {string} [cursor] */
  async function showPage(cursor) {
    const asked = isSweep ? body : { ...request, cursor, fields: true };
    const summary = await results.run(path, asked, () => showPage(cursor), begin);
    if (!summary) return;
    showFields(fields, results.lines, results);
    if (summary.cursor) {
      results.body.append(moreButton("Older lines", () => showPage(summary.cursor)));
    }
    const { outline } = results;
    if (!outline || outline.stages) return;
    if (!cursor && mayBeList(results.lines.length ? withValuesOnOneLine(query) : query)) sweepToo();
    if (counted) return chart.draw(counted, missing(results));
    if (!results.lines.length && !results.uncovered.length) return chart.element.remove();
    const ofLines = timelineOfLines(outline, results.lines, results.uncovered);
    chart.draw(ofLines);
    // Counting a scan reads everything, so that is the user's decision.
    if (summary.cursor && results.scans)
      results.outcome.append(
        " ",
        button("Count all", () => countAll(outline, ofLines)),
      );
    else if (summary.cursor && !cursor) countAll(outline, ofLines);
  }
  showPage();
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
 * @param {() => Promise<number | undefined> | undefined} newestLog for an answer that shows no lines
 */
function linkButton(state, results, newestLog) {
  const searched = Date.now();
  /** An open range is closed, so that newer lines do not change what the link shows, once it is known where. */
  async function end() {
    const [line] = results.lines;
    const newest = line ? Date.parse(line.time) : await (newestLog() ?? -Infinity);
    if (!results.isAnswered || newest === undefined) return undefined;
    // This browser's clock may be behind the logs', so it has a say only if there is no line.
    // Without its gaps the link would look complete.
    return new Date(
      latest([newest > -Infinity ? newest : searched, ...missing(results).map(endOf)]) + 1,
    ).toISOString();
  }
  const copy = button("Copy link", async () => {
    history.replaceState(
      null,
      "",
      link("search", { ...state, last: undefined, to: state.to || (await end()) }),
    );
    const copied = await navigator.clipboard?.writeText(location.href).then(
      () => true,
      () => false,
    );
    fill(copy, copied ? "Copied" : "The address bar has it");
  });
  copy.disabled = Boolean(state.long);
  return copy;
}
