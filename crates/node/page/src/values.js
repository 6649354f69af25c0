// Field values that can be clicked, and the list of fields with their top values.

import { button, fill, h, inPortions, menu } from "./dom.js";
import { count, text } from "./format.js";
import { asQuery, exactly, hunt, narrow, quote, quoteField } from "./query-text.js";
import { go } from "./route.js";

const TOP_VALUES = 5;
const FIELDS_OPEN = 4;
const FIELDS_MAX = 300;
const VALUE_CHARACTERS_MAX = 2000;

/** @typedef {Record<string, string | undefined>} State */
/**
 * @typedef {{outline?: import("./query-text.js").Outline, refine: (condition: string) => void,
 *   search: (query: string) => void}} Origin the search that a click refines
 */

/** A number that is kept as it was written is none. @param {unknown} value */
const isObject = (value) => typeof value === "object" && !(/** @type {any} */ (JSON).isRawJSON?.(value));

/** The values that differ from another only in case. @param {unknown[]} values */
export function caseTwins(values) {
  const alike = Map.groupBy(new Set(values.flat(Infinity).map(text)), (it) => it.toLowerCase());
  return new Set([...alike.values()].filter((it) => it.length > 1).flat());
}

/** @param {string} field @param {unknown} values one, or a list @param {Origin} origin @param {Set<string>} [twins] among the field's values */
export function valueButtons(field, values, origin, twins) {
  return inPortions([values].flat(Infinity), (value) => [valueButton(field, value, origin, twins)]);
}

/** @param {string} field @param {unknown} value @param {Origin} origin @param {Set<string>} [twins] */
function valueButton(field, value, origin, twins) {
  const shown = text(value);
  if (value === null) return h("span", "quiet", "null");
  // An object has no whole value for a query to find.
  if (isObject(value)) return h("span", "", shown);
  const always = origin.outline?.adds_fields;
  const condition = `${quoteField(field, always)}${twins?.has(shown) ? `:${exactly(shown)}` : `=${quote(shown, always)}`}`;
  const refine = (/** @type {string} */ added) => () => origin.refine(added);
  /** @type {[string, () => void][]} */
  const choices = [
    ["Include", refine(condition)],
    ["Exclude", refine(`NOT ${condition}`)],
  ];
  const { outline } = origin;
  if (outline?.columns.length) {
    const lines = { ...outline, filter: outline.matching, stages: "", columns: [] };
    choices.push(["Show its lines", () => origin.search(narrow(lines, condition))]);
  }
  if (shown.trim()) choices.push(["Hunt everywhere", () => go("search", asQuery(hunt(shown)))]);
  const label =
    shown.length > VALUE_CHARACTERS_MAX
      ? `${shown.slice(0, VALUE_CHARACTERS_MAX)}…`
      : shown.trim()
        ? shown
        : `"${shown}"`;
  return button(label, (event) => menu(/** @type {Element} */ (event.currentTarget), choices), "plain");
}

/** @param {HTMLElement} place @param {import("./api.js").Line[]} lines @param {Origin} origin */
export function showFields(place, lines, origin) {
  /** @type {Map<string, {lines: number, values: Map<string, number>}>} */
  const fields = new Map();
  for (const [name, value] of lines.flatMap((line) => Object.entries(line.fields ?? {}))) {
    const field = fields.get(name) ?? { lines: 0, values: new Map() };
    fields.set(name, field);
    field.lines += 1;
    const values = [value].flat(Infinity).filter((each) => each !== null && !isObject(each));
    for (const each of new Set(values.map(text))) field.values.set(each, (field.values.get(each) ?? 0) + 1);
  }
  let opened = 0;
  const commonest = [...fields].sort(([, a], [, b]) => b.lines - a.lines).slice(0, FIELDS_MAX);
  const listed = commonest.map(([name, field]) => {
    const top = [...field.values].sort(([, a], [, b]) => b - a).slice(0, TOP_VALUES);
    const tallies = (twins = caseTwins([...field.values.keys()])) =>
      top.map(([value, lines]) =>
        h(
          "div",
          "tally",
          valueButton(name, value, origin, twins),
          h("span", "grow"),
          h("span", "quiet", count(lines)),
        ),
      );
    const exact = () =>
      origin.search(
        `${origin.outline?.matching || "*"} | ${name === "count" ? "stats count as lines by count | sort -lines | limit 100" : `top 100 ${quoteField(name)}`}`,
      );
    // A field whose values repeat, yet differ, tells most at a glance.
    const open = top.length > 1 && field.values.size <= field.lines / 2 && opened++ < FIELDS_OPEN;
    const summary = h("summary", { title: name }, name, h("span", "quiet", ` ${count(field.lines)}`));
    const details = h("details", { open }, summary);
    const addValues = () =>
      details.append(...tallies(), h("div", "tally", button("count all matches", exact, "plain quiet")));
    // Making those of every field would take as long as drawing the lines.
    if (open) addValues();
    else details.addEventListener("toggle", addValues, { once: true });
    return details;
  });
  fill(
    place,
    lines.length > 0 && h("div", "quiet", `Fields of the ${count(lines.length)} lines shown`),
    ...listed,
  );
}
