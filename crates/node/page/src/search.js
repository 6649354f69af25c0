// The search view.

import { button, fill, h, moreButton, showFailure } from "./dom.js";
import { exportAnswer } from "./export.js";
import { histogram } from "./histogram.js";
import { queryBox } from "./query-box.js";
import { highlights, indicators, split } from "./query-text.js";
import { Results, TABLE_ROWS_MAX } from "./results.js";
import { go, link } from "./route.js";
import { requestScope, scopeControls } from "./scope.js";
import { countTimeline, timelineOfLines } from "./timeline.js";
import { showFields } from "./values.js";

const PAGE_LINES = 200;
const LIST_CHARACTERS_IN_ADDRESS_MAX = 8000;
const KEYS =
  "Enter searches. Outside the box, / returns to it, j and k move between lines, and Enter opens one.";

/** A list too long for an address. */
let longList = "";

/** @type {import("./route.js").View} */
export function searchView(main, params, signal) {
  /** @type {import("./values.js").State} */
  const state = Object.fromEntries(params);
  const query = state.list ? longList : (state.q ?? "");
  const scope = scopeControls(params, signal);
  const box = queryBox(query, () => requestScope(scope.state()), submit, signal);
  function submit() {
    const long = box.input.value.length > LIST_CHARACTERS_IN_ADDRESS_MAX;
    longList = long ? box.input.value : longList;
    go("search", { ...(long ? { list: "pasted" } : { q: box.input.value.trim() || "*" }), ...scope.state() });
  }
  const bar = h("div", "bar", box.element, ...scope.elements, button("Search", submit, "primary"));
  bar.onkeydown = (event) =>
    event.key === "Enter" && event.target instanceof HTMLInputElement ? submit() : undefined;
  if (!query) {
    fill(main, bar, box.reading, h("div", "empty", KEYS));
    return box.input.focus();
  }

  const list = indicators(query);
  const request = { query, ...requestScope(state) };
  const [path, body] = list ? ["sweep", { indicators: list, ...requestScope(state) }] : ["search", request];
  const results = new Results(
    list ? { ...state, list: undefined } : state,
    list ? null : highlights(query),
    signal,
  );
  const chart = histogram((from, to) => go("search", { ...state, last: undefined, from, to }));
  chart.element.hidden = Boolean(list || split(query)[1]);
  const fields = h("aside", { className: "fields", ariaLabel: "Fields" });
  const download = (/** @type {"csv" | "jsonl"} */ format) => () =>
    exportAnswer(format, path, body, signal).then(
      (caveat) => caveat && results.notice.append(h("div", "warn", caveat)),
      showFailure(results.notice),
    );
  const actions = h(
    "div",
    "bar outcome",
    results.outcome,
    button("Export CSV", download("csv")),
    button("JSON", download("jsonl")),
    linkButton(state),
  );
  if (!list) actions.append(button("Save as rule", () => go("rules", { query, sources: state.sources })));
  fill(
    main,
    bar,
    box.reading,
    chart.element,
    actions,
    results.notice,
    h("div", "split", fields, results.body),
  );

  const countAll = () =>
    countTimeline(request, signal).then((timeline) => chart.draw(...timeline), showFailure(results.notice));
  /** @param {string} [cursor] */
  async function showPage(cursor) {
    const limit = chart.element.hidden ? TABLE_ROWS_MAX : PAGE_LINES;
    const summary = await results.run(path, list ? body : { ...request, cursor, limit, fields: true });
    if (!summary) return;
    showFields(fields, results.lines, state);
    if (summary.cursor) {
      results.body.append(moreButton("Older lines", () => showPage(summary.cursor)));
    }
    if (cursor || chart.element.hidden) return;
    chart.draw(...timelineOfLines(request, results.lines, summary));
    // Counting a scan reads everything, so that is the user's decision.
    if (summary.cursor && results.scans) results.outcome.append(" ", button("Count all", countAll));
    else if (summary.cursor) countAll();
  }
  showPage();
}

/** @param {import("./values.js").State} state */
function linkButton(state) {
  const copy = button("Copy link", async () => {
    // An open range is closed now, so that lines which arrive later do not change what the link shows.
    history.replaceState(
      null,
      "",
      link("search", { ...state, last: undefined, to: state.to ?? new Date().toISOString() }),
    );
    const copied = await navigator.clipboard?.writeText(location.href).then(
      () => true,
      () => false,
    );
    fill(copy, copied ? "Copied" : "The address bar has it");
  });
  copy.disabled = Boolean(state.list);
  return copy;
}
