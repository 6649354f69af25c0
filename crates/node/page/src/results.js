// An answer as it streams in: its lines or rows, its progress, and what it did not cover.

import { answer, call, mayClose, mayPass, missing, needsScan, Refusal, Unreachable } from "./api.js";
import { button, fill, h, sentence, showFailure, table } from "./dom.js";
import {
  bytes,
  count,
  counted,
  duration,
  gapText,
  lag,
  lateLag,
  progressText,
  scanCost,
  text,
  time,
} from "./format.js";
import { highlights } from "./highlight.js";
import { lineRow } from "./line.js";
import { asQuery } from "./query-text.js";
import { go, link } from "./route.js";
import { requestScope } from "./scope.js";
import { whenNodeAnswers } from "./status.js";
import { caseTwins, valueButtons } from "./values.js";

export const TABLE_ROWS_MAX = 2000;
const NOTICES_MAX = 100;

/** @template T @param {T[]} items @param {(item: T) => Node} show */
function notices(items, show) {
  const rest = items.length - NOTICES_MAX;
  return [...items.slice(0, NOTICES_MAX).map(show), rest > 0 && h("div", "bad", `and ${count(rest)} more`)];
}

export class Results {
  outcome = h("span", { className: "grow", role: "status" });
  notice = h("div", "notice");
  body = h("div", "scroll");
  /** @type {import("./api.js").Line[]} */
  lines = [];
  /** Of every page so far, since a page names only its own gaps. @type {import("./api.js").Uncovered[]} */
  uncovered = [];
  scans = false;
  /** Whether any page has ended with its summary. */
  isAnswered = false;
  /** Whether the node could not read the query. */
  isMistyped = false;
  /** Of a search's query. @type {import("./query-text.js").Outline | undefined} */
  outline;
  /** Goes with each request, once the user has raised the limit on scans. @type {{max_scan_bytes?: number}} */
  allowance = {};
  /** @type {any[]} */
  #rows = [];
  /** @type {any[]} */
  #indicators = [];
  /** Entries of a sweep's list. @type {any[]} */
  #notSearched = [];

  /** @type {import("./highlight.js").Finder | null} */
  #finder = null;
  #pages = 0;
  /** Of the last page, unless another is being read or has failed. @type {import("./api.js").Summary | undefined} */
  #summary;
  /** Stays among the notices, whatever else they say. */
  #remark = h("div");
  /** Reads the last page once more, if that may close its gaps. @type {HTMLElement | undefined} */
  #again;

  /** Narrows what was asked by a condition. @type {(condition: string) => void} */
  refine = () => {};

  /** That of a search which a click on this answer starts. @type {() => import("./values.js").State} */
  nextScope = () => this.state;

  /** @param {string} query */
  #stateFor(query) {
    return { ...this.nextScope(), column: undefined, ...asQuery(query) };
  }

  /** @param {string} query */
  search(query) {
    go("search", this.#stateFor(query));
  }

  /** @param {import("./values.js").State} state @param {AbortSignal} signal */
  constructor(state, signal) {
    this.state = state;
    this.signal = signal;
  }

  /**
   * Adds to what is shown. Gives nothing if it failed or was cancelled.
   * @param {string} path @param {object} request @param {() => unknown} again runs this same part once more
   * @param {(outline?: import("./query-text.js").Outline) => object} begin gives what the request needs for such a query
   */
  async run(path, request, again, begin = () => ({})) {
    this.#summary = undefined;
    const cancel = new AbortController();
    const progress = h("span", {}, "Searching… ");
    fill(
      this.outcome,
      progress,
      button("Cancel", () => cancel.abort()),
    );
    const undo = this.#checkpoint();
    const retry = () => {
      cancel.abort();
      undo();
      again();
    };
    const signal = AbortSignal.any([this.signal, cancel.signal]);
    try {
      if (path === "search" && !this.outline) {
        this.outline = await call("outline", { body: request, signal });
        this.#finder = highlights(this.outline?.sought ?? []);
      }
      const body = { ...request, ...begin(this.outline), ...this.allowance };
      const summary = await answer(path, { body, signal }, (event) => this.#take(event, progress));
      this.#again = summary.uncovered.some(mayClose) ? button("Try again", retry) : undefined;
      this.#conclude(summary);
      if (summary.uncovered.some(needsScan) || this.#notSearched.some((it) => it.cost))
        this.#offerScan(retry);
      return summary;
    } catch (error) {
      fill(
        this.outcome,
        h("b", "bad", cancel.signal.aborted ? "Cancelled" : "Failed"),
        ": this is not the whole answer",
      );
      this.isMistyped = error instanceof Refusal && Boolean(error.details.span);
      const failure = h("div");
      showFailure(failure)(/** @type {Error} */ (error));
      this.#showNotices(...failure.childNodes);
      if (error instanceof Refusal && error.details.cost) this.#offerScan(retry, error.details.cost);
      if (mayPass(error)) this.outcome.append(" ", button("Try again", retry));
      if (error instanceof Unreachable) whenNodeAnswers(retry, signal);
      return null;
    }
  }

  /** Its events so far, and its summary if they are the whole of it. @returns {import("./export.js").Shown} */
  shown() {
    const rows = this.#rows.map((values) => ({ type: "row", values }));
    const isWhole = missing(this).length === this.uncovered.length;
    const summary = isWhole && this.#summary ? { ...this.#summary, uncovered: this.uncovered } : undefined;
    return { events: [...this.#notSearched, ...this.lines, ...rows, ...this.#indicators], summary };
  }

  /** Gives a way back to what is shown now. */
  #checkpoint() {
    const lists = [this.lines, this.#rows, this.#indicators, this.#notSearched];
    const [lengths, shown, { uncovered }] = [lists.map((list) => list.length), [...this.body.children], this];
    return () => {
      lists.forEach((list, index) => (list.length = lengths[index]));
      this.uncovered = uncovered;
      fill(
        this.body,
        shown.filter((element) => !element.matches(".bar")),
      );
      this.#showNotices();
    };
  }

  /** @param {() => void} retry @param {import("./format.js").Cost} [known] */
  async #offerScan(retry, known) {
    const raise = (/** @type {{max_scan_bytes: number}} */ allowance) => {
      this.allowance = allowance;
      retry();
    };
    const offer = await this.scanOffer("Scan it anyway", raise, known);
    if (offer) this.notice.prepend(h("div", "", offer));
  }

  /**
   * A button that allows a scan of the whole scope, with its cost.
   * @param {string} label @param {(allowance: {max_scan_bytes: number}) => void} raise @param {import("./format.js").Cost} [known]
   */
  async scanOffer(label, raise, known) {
    const body = { query: "f=*", ...requestScope(this.state) };
    const cost = known ?? (await call("explain", { body, signal: this.signal }).catch(() => null))?.cost;
    if (!cost) return null;
    // The cost is an estimate.
    const allow = () => raise({ max_scan_bytes: 2 * cost.log_bytes });
    return h("span", "", button(label, allow), ` Up to ${scanCost(cost)}.`);
  }

  /** Replaces the last remark. @param {import("./dom.js").Child[]} children */
  remark(...children) {
    fill(this.#remark, ...children);
    if (children.length) this.notice.append(this.#remark);
    else this.#remark.remove();
  }

  /** Gaps of this answer that another request has met. @param {import("./api.js").Uncovered[]} gaps */
  addGaps(gaps) {
    if (!gaps.length) return;
    this.#merge([...this.uncovered, ...gaps]);
    if (this.#summary) this.#showVerdict(this.#summary);
  }

  /** A later page's gap ends at its cursor, so of those that start alike the widest is kept. @param {import("./api.js").Uncovered[]} gaps */
  #merge(gaps) {
    const all = gaps.toSorted((a, b) => Date.parse(a.to) - Date.parse(b.to));
    this.uncovered = [
      ...new Map(all.map((gap) => [JSON.stringify([gap.source, gap.from, gap.reason]), gap])).values(),
    ];
  }

  /** What is known to be missing is always among them. @param {import("./dom.js").Child[]} others */
  #showNotices(...others) {
    fill(
      this.notice,
      ...notices(this.#notSearched, (entry) => this.#notSearchedNotice(entry)),
      ...notices(
        missing(this).filter((gap) => gap.code !== "skipped"),
        (gap) => sentence("bad", `Not covered: ${gapText(gap)}`),
      ),
      ...others,
      this.#remark.hasChildNodes() && this.#remark,
    );
  }

  /** @param {any} event @param {Element} progress */
  #take(event, progress) {
    if (event.type === "line") {
      this.lines.push(event);
      this.body.append(lineRow(event, this.#finder, this));
    } else if (event.type === "row") {
      this.#rows.push(event.values);
    } else if (event.type === "indicator") {
      this.#indicators.push(event);
    } else if (event.type === "rejected" || event.type === "skipped") {
      this.#notSearched.push(event);
    } else if (event.type === "scan") {
      this.scans = true;
      this.#showNotices(h("div", "warn", `The index cannot narrow this: it scans up to ${scanCost(event)}.`));
    } else if (event.type === "progress" && event.segments) {
      fill(progress, progressText(event));
    }
  }

  /** @param {import("./api.js").Summary} summary */
  #conclude(summary) {
    this.isAnswered = true;
    this.#pages += 1;
    this.#summary = summary;
    this.#merge([...missing(this), ...summary.uncovered]);
    const isPartial = this.#showVerdict(summary);
    if (this.#indicators.length) this.#showIndicators();
    else if (this.#rows.length) this.#showRows();
    else if (!this.lines.length) fill(this.body, h("div", "empty", this.#nothing(summary, isPartial)));
  }

  /** Gives whether the answer is partial. @param {import("./api.js").Summary} summary */
  #showVerdict(summary) {
    const gaps = missing(this);
    const limited = gaps.length < this.uncovered.length;
    const isPartial =
      gaps.length > 0 || this.#notSearched.length > 0 || (summary.status !== "complete" && !limited);
    const verdict = isPartial
      ? h("b", "bad", "Partial")
      : limited
        ? h("b", "warn", "Limited")
        : h("b", "good", "Complete");
    const { elapsed_seconds, index_bytes, raw_bytes, withheld } = summary.stats;
    const read = withheld ? "" : ` · ${bytes(index_bytes)} of index and ${bytes(raw_bytes)} of logs read`;
    fill(
      this.outcome,
      verdict,
      ` · ${this.#found(summary, limited)} `,
      h(
        "span",
        "quiet",
        `· ${duration(elapsed_seconds)}${read} · lag ${lag(summary.lag_seconds)}${lateLag(summary)} `,
      ),
      this.#again,
    );
    this.#showNotices(
      ...(summary.warnings ?? []).map((warning) => sentence("warn", warning)),
      ...(summary.hints ?? []).map((hint) => sentence("warn hint", hint)),
    );
    return isPartial;
  }

  /** @param {import("./api.js").Summary} summary @param {boolean} limited */
  #found(summary, limited) {
    if (this.#indicators.length || this.#notSearched.length) {
      const rest = this.#notSearched.length ? `, ${count(this.#notSearched.length)} not searched` : "";
      return `${count(summary.lines)} of ${counted(this.#indicators.length, "indicator")} seen${rest}`;
    }
    const [which, found] =
      this.#rows.length || this.outline?.columns.length
        ? ["first", counted(this.#rows.length, "row")]
        : ["newest", counted(this.lines.length, "line")];
    return limited ? `the ${which} ${found}; there are more` : found;
  }

  /** @param {import("./api.js").Summary} summary @param {boolean} isPartial */
  #nothing({ hints, warnings }, isPartial) {
    if (isPartial) return "Nothing was found in the part that was covered. This is no all-clear.";
    if (hints?.length || warnings?.length)
      return "Nothing was found, but read the above before you take that for an all-clear.";
    const { from, to, sources } = this.state;
    const range = from || to ? `from ${from || "the start"} to ${to || "the end"}` : "over all time";
    const what = this.outline?.columns.length ? "The query leaves no row" : "No line matches";
    return `${what} in ${sources || "any source"} ${range}.`;
  }

  /** @param {string} label @param {string} query */
  #searchLink(label, query) {
    const href = () => link("search", this.#stateFor(query));
    const anchor = h("a", { className: "mono", href: href() }, label);
    // The controls may have changed since it was drawn.
    anchor.onclick = anchor.onpointerdown = () => void (anchor.href = href());
    return anchor;
  }

  /** @param {any} entry */
  #notSearchedNotice({ text, indicator, query, reason, columns, searched = [] }) {
    if (columns) return this.#columnsNotice(text, columns, searched);
    return h(
      "div",
      "warn",
      "Not searched: ",
      query ? this.#searchLink(indicator, query) : text,
      ` (${reason})`,
    );
  }

  /**
   * No button leaves out a column that was searched, so none turns a hit into an all-clear.
   * @param {string} text @param {string[]} columns that were not searched @param {string[]} searched
   */
  #columnsNotice(text, columns, searched) {
    const offer = (/** @type {string} */ label, /** @type {string[]} */ chosen) =>
      button(label, () => go("search", { ...this.state, as: "list", column: chosen.join("\n") }));
    const areRemarks = columns.join() === "remarks";
    const others = columns.filter((column) => !["remarks", "rows", "header"].includes(column));
    const only = searched.map((column) => (column === "1" ? "the entries" : column)).join(", ");
    return h(
      "div",
      "warn",
      `Not searched: ${areRemarks ? text.replace("remarks", "the remarks beside the entries") : text}. `,
      h(
        "span",
        "values",
        searched.length > 0 && offer(`Sweep only ${only}`, searched),
        others.map((column) =>
          offer(`Sweep ${column}${searched.length ? " too" : ""}`, [...searched, column]),
        ),
      ),
    );
  }

  #showIndicators() {
    const seenFirst = this.#indicators.toSorted((a, b) => b.count - a.count);
    this.#showTable(["Indicator", "Lines", "First seen", "Last seen", "Sources"], seenFirst, (found) => [
      this.#searchLink(found.indicator, found.query),
      count(found.count),
      time(found.first_seen),
      time(found.last_seen),
      found.sources.join(", "),
    ]);
  }

  #showRows() {
    const columns = this.outline?.columns ?? Object.keys(this.#rows[0]);
    const fields = this.outline?.field_columns ?? [];
    const twins = new Map(fields.map((name) => [name, caseTwins(this.#rows.map((it) => it[name]))]));
    this.#showTable(columns, this.#rows, (values) =>
      columns.map((column) =>
        fields.includes(column)
          ? h("span", "values", valueButtons(column, values[column], this, twins.get(column)))
          : text(values[column]),
      ),
    );
  }

  /** @param {string[]} columns @param {any[]} items @param {(item: any) => import("./dom.js").Child[]} cells */
  #showTable(columns, items, cells) {
    const most = this.#pages * TABLE_ROWS_MAX;
    const rest = items.length - most;
    const isCut = items.length >= most && this.uncovered.some((gap) => gap.code === "limit");
    const more =
      rest > 0
        ? h("div", "empty", `${count(rest)} more are in the export.`)
        : isCut && h("div", "empty", "The export has the rest.");
    fill(this.body, table(columns, items.slice(0, most).map(cells)), more);
  }
}
