// The list of fields beside an answer, with their top values: of the lines shown, or of all matches.

import { answer, needsScan } from "./api.js";
import { button, fill, h } from "./dom.js";
import { count, text } from "./format.js";
import { asQuery, quoteField } from "./query-text.js";
import { go } from "./route.js";
import { watched } from "./tasks.js";
import { isObject, pickedColumns, valueButton } from "./values.js";

const TOP_VALUES = 5;
const FIELDS_OPEN = 4;
const FIELDS_MAX = 300;
/** What may be scanned beside the index's summaries for a list that nobody asked for. */
const UNASKED_SCAN_BYTES = 256e6;

/** @typedef {{lines: number, distinct?: number, top?: [string, number][]}} Field its values are known only if they are few */

export class FieldList {
  element = h("aside", { className: "fields", ariaLabel: "Fields" });
  /** The commonest first. @type {Map<string, Field> | undefined} */
  #ofAll;
  #isPartial = false;
  #isCounting = false;
  /** The count's progress or failure. */
  #status = h("div", "quiet");
  /** Whether each field is unfolded, so that a new count moves nothing under the user's hand. @type {Map<string, boolean>} */
  #chosen = new Map();
  #results;
  #request;

  /** @param {import("./results.js").Results} results @param {object} request */
  constructor(results, request) {
    this.#results = results;
    this.#request = request;
  }

  /** After each page of lines. @param {boolean} hasMore */
  update(hasMore) {
    const { outline, lines } = this.#results;
    if (!hasMore) this.#ofAll = undefined;
    const mayCount = hasMore && lines.length > 0 && outline && !outline.adds_fields;
    if (!this.#isCounting) fill(this.#status, mayCount && !this.#ofAll && this.#offer());
    this.#draw();
    // With no filter the index has the counts. With one the matches must be read, which is the user's decision.
    if (mayCount && !outline.matching && !this.#ofAll && !this.#isCounting) this.#countUnasked();
  }

  #offer() {
    return button("count fields of all matches", () => this.#countAsked(), "plain");
  }

  async #countUnasked() {
    // If that would be a large scan, the offer stays.
    const counted = await this.#count({ max_scan_bytes: UNASKED_SCAN_BYTES }, {}).catch(() => undefined);
    if (counted && !counted.isOverLimit && !this.#isCounting) this.#show(counted);
  }

  async #countAsked() {
    this.#isCounting = true;
    const failure = await watched(this.#status, "Counting", async (cancel, onProgress) => {
      const signal = AbortSignal.any([this.#results.signal, cancel]);
      this.#show(await this.#count(this.#results.allowance, { signal, onProgress }));
    });
    this.#isCounting = false;
    if (!this.#ofAll) fill(this.#status, h("div", "warn", failure ?? ""), this.#offer());
  }

  /** @param {object} allowance @param {object} options */
  async #count(allowance, options) {
    const query = `${this.#results.outline?.matching || "*"} | fieldsummary | limit ${FIELDS_MAX}`;
    const body = { ...this.#request, ...allowance, query };
    /** @type {Map<string, Field>} */
    const fields = new Map();
    const { uncovered } = await answer(
      "search",
      { body, signal: this.#results.signal, ...options },
      ({ values: row }) => {
        if (!row) return;
        const top = row.top?.map((/** @type {unknown} */ value, /** @type {number} */ at) => [
          text(value),
          row.top_lines[at],
        ]);
        fields.set(row.field, { lines: row.lines, distinct: row.distinct, top });
      },
    );
    return { fields, isPartial: uncovered.length > 0, isOverLimit: uncovered.some(needsScan) };
  }

  /** @param {{fields: Map<string, Field>, isPartial: boolean}} counted */
  #show({ fields, isPartial }) {
    [this.#ofAll, this.#isPartial] = [fields, isPartial];
    fill(this.#status);
    this.#draw();
  }

  #draw() {
    const { lines } = this.#results;
    if (!lines.length) return fill(this.element);
    const ofShown = fieldsOf(lines);
    let opened = 0;
    const listed = [...(this.#ofAll ?? ofShown)].slice(0, FIELDS_MAX).map(([name, field]) => {
      const { lines, distinct = 0 } = field;
      // A field whose values repeat, yet differ, tells most at a glance.
      const isTelling = distinct > 1 && distinct <= lines / 2 && opened++ < FIELDS_OPEN;
      return this.#details(name, field, ofShown.get(name), this.#chosen.get(name) ?? isTelling);
    });
    const extent = !this.#ofAll
      ? `the ${count(lines.length)} lines shown`
      : this.#isPartial
        ? "the matches that were covered"
        : "all matches";
    fill(
      this.element,
      h("div", this.#isPartial && this.#ofAll ? "warn" : "quiet", `Fields of ${extent}`),
      this.#status,
      ...listed,
    );
  }

  /** @param {string} name @param {Field} field @param {Field | undefined} shown @param {boolean} open */
  #details(name, field, shown, open) {
    const summary = h("summary", { title: name }, name, h("span", "quiet", ` ${count(field.lines)}`));
    const details = h("details", { open }, summary);
    summary.onclick = () => void this.#chosen.set(name, !details.open);
    const build = () => details.append(...this.#body(name, field, shown));
    // Building hundreds of closed ones would hold the lines back for longer than a small hunt takes.
    if (open) build();
    else details.addEventListener("toggle", build, { once: true });
    return details;
  }

  /** @param {string} name @param {Field} field @param {Field | undefined} shown */
  #body(name, field, shown) {
    const results = this.#results;
    const tallies = (field.top ?? shown?.top ?? []).map(([value, lines]) =>
      h(
        "div",
        "tally",
        valueButton(name, value, results),
        h("span", "grow"),
        h("span", "quiet", count(lines)),
      ),
    );
    const exact = () =>
      go("search", {
        ...results.state,
        ...asQuery(`${results.outline?.matching || "*"} | top 100 ${quoteField(name)}`),
      });
    return [
      ...(field.top
        ? []
        : [h("div", "tally quiet", tallies.length ? "In the lines shown:" : "Values not counted")]),
      ...tallies,
      h(
        "label",
        "tally quiet",
        h("input", {
          type: "checkbox",
          checked: pickedColumns(results.state).includes(name),
          onchange: () => results.toggleColumn(name),
        }),
        "show as a column",
      ),
      h("div", "tally", button("count all matches", exact, "plain quiet")),
    ];
  }
}

/** The commonest first. @param {import("./api.js").Line[]} lines @returns {Map<string, Field>} */
function fieldsOf(lines) {
  /** @type {Map<string, {lines: number, values: Map<string, number>}>} */
  const fields = new Map();
  for (const [name, value] of lines.flatMap((line) => Object.entries(line.fields ?? {}))) {
    const field = fields.get(name) ?? { lines: 0, values: new Map() };
    fields.set(name, field);
    field.lines += 1;
    const scalars = [value].flat(Infinity).filter((each) => each !== null && !isObject(each));
    for (const each of scalars.map(text)) field.values.set(each, (field.values.get(each) ?? 0) + 1);
  }
  const commonest = [...fields].sort(([, a], [, b]) => b.lines - a.lines);
  return new Map(
    commonest.map(([name, { lines, values }]) => {
      const top = [...values].sort(([, a], [, b]) => b - a).slice(0, TOP_VALUES);
      return [name, { lines, distinct: values.size, top }];
    }),
  );
}
