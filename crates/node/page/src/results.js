// An answer as it streams in: its lines or rows, its progress, and what it did not cover.

import { answer, missing } from "./api.js";
import { button, fill, h, showFailure, table } from "./dom.js";
import { bytes, count, duration, text, time } from "./format.js";
import { lineRow } from "./line.js";
import { link } from "./route.js";
import { valueButton } from "./values.js";

export const TABLE_ROWS_MAX = 2000;
const GAPS_MAX = 100;

/** @param {string} bound */
const boundText = (bound) =>
  bound.startsWith("1677") ? "the start" : bound.startsWith("2262") ? "the end" : time(bound);

export class Results {
  outcome = h("span", { className: "grow", role: "status" });
  notice = h("div", "notice");
  body = h("div", "scroll");
  /** @type {import("./api.js").Line[]} */
  lines = [];
  scans = false;
  /** @type {any[]} */
  #rows = [];
  /** @type {any[]} */
  #indicators = [];

  /** @param {import("./values.js").State} state @param {RegExp | null} pattern @param {AbortSignal} signal */
  constructor(state, pattern, signal) {
    this.state = state;
    this.pattern = pattern;
    this.signal = signal;
  }

  /** Adds to what is shown. Gives nothing if it failed or was cancelled. @param {string} path @param {object} body */
  async run(path, body) {
    const cancel = new AbortController();
    const progress = h("span", {}, "Searching… ");
    fill(
      this.outcome,
      progress,
      button("Cancel", () => cancel.abort()),
    );
    try {
      const signal = AbortSignal.any([this.signal, cancel.signal]);
      const summary = await answer(path, { body, signal }, (event) => this.#take(event, progress));
      this.#conclude(summary);
      return summary;
    } catch (error) {
      fill(
        this.outcome,
        h("b", "bad", cancel.signal.aborted ? "Cancelled" : "Failed"),
        ": this is not the whole answer",
      );
      showFailure(this.notice)(/** @type {Error} */ (error));
      return null;
    }
  }

  /** @param {any} event @param {Element} progress */
  #take(event, progress) {
    if (event.type === "line") {
      this.lines.push(event);
      this.body.append(lineRow(event, this.pattern, this.state));
    } else if (event.type === "row") {
      this.#rows.push(event.values);
    } else if (event.type === "indicator") {
      this.#indicators.push(event);
    } else if (event.type === "rejected") {
      this.notice.append(h("div", "warn", `Not searched: ${event.text} (${event.reason})`));
    } else if (event.type === "scan") {
      this.scans = true;
    } else if (event.type === "progress") {
      const { segments_done, segments, blocks_done, blocks, raw_bytes } = event;
      fill(
        progress,
        `${count(segments_done)} of ${count(segments)} segments · ${count(blocks_done)} of ${count(blocks)} blocks · ${bytes(raw_bytes)} read `,
      );
    }
  }

  /** @param {import("./api.js").Summary} summary */
  #conclude(summary) {
    const { stats } = summary;
    const gaps = missing(summary);
    const limited = summary.status === "partial";
    const verdict = gaps.length
      ? h("b", "bad", "Partial")
      : limited
        ? h("b", "warn", "Limited")
        : h("b", "good", "Complete");
    const found = this.#indicators.length
      ? `${count(summary.lines)} of ${count(this.#indicators.length)} indicators seen`
      : this.#rows.length
        ? `${count(this.#rows.length)} rows`
        : `${limited && !gaps.length ? "the newest " : ""}${count(this.lines.length)} lines`;
    const cost = `${duration(stats.elapsed_seconds)} · ${bytes(stats.index_bytes)} of index and ${bytes(stats.raw_bytes)} of logs read`;
    fill(
      this.outcome,
      verdict,
      ` · ${found} `,
      h("span", "quiet", `· ${cost} · lag ${duration(summary.lag_seconds)}`),
    );
    for (const gap of gaps.slice(0, GAPS_MAX)) {
      this.notice.append(
        h(
          "div",
          "bad",
          `Not covered: ${gap.source} from ${boundText(gap.from)} to ${boundText(gap.to)}: ${gap.reason}`,
        ),
      );
    }
    if (this.#indicators.length) this.#showIndicators();
    else if (this.#rows.length) this.#showRows();
    else if (!this.lines.length) {
      const { from, to, sources } = this.state;
      const range = from || to ? `from ${from || "the start"} to ${to || "the end"}` : "over all time";
      fill(
        this.body,
        h(
          "div",
          "empty",
          `No line matches in ${sources || "any source"} ${range}${gaps.length ? ", as far as it was covered" : ""}.`,
        ),
      );
    }
  }

  #showIndicators() {
    const seenFirst = this.#indicators.toSorted((a, b) => b.count - a.count);
    this.#showTable(["Indicator", "Lines", "First seen", "Last seen", "Sources"], seenFirst, (found) => [
      h("a", { className: "mono", href: link("search", { ...this.state, q: found.query }) }, found.indicator),
      count(found.count),
      time(found.first_seen),
      time(found.last_seen),
      found.sources.join(", "),
    ]);
  }

  #showRows() {
    const columns = Object.keys(this.#rows[0]);
    const isField = (/** @type {string} */ column) => !/^(count|time|@.*)$|\(/.test(column);
    this.#showTable(columns, this.#rows, (values) =>
      columns.map((column) =>
        isField(column) ? valueButton(column, values[column], this.state) : text(values[column]),
      ),
    );
  }

  /** @param {string[]} columns @param {any[]} items @param {(item: any) => import("./dom.js").Child[]} cells */
  #showTable(columns, items, cells) {
    const rest = items.length - TABLE_ROWS_MAX;
    const more = rest > 0 && h("div", "empty", `${count(rest)} more are in the export.`);
    fill(this.body, table(columns, items.slice(0, TABLE_ROWS_MAX).map(cells)), more);
  }
}
