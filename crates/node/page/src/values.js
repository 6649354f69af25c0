// Field values that can be clicked, and the list of fields with their top values.

import { button, h, inPortions, menu } from "./dom.js";
import { text } from "./format.js";
import { asQuery, hunt, narrow, quote, quoteField } from "./query-text.js";
import { go } from "./route.js";

const VALUE_CHARACTERS_MAX = 2000;

/** @typedef {Record<string, string | undefined>} State */
/** @typedef {{state: State, outline?: import("./query-text.js").Outline}} Origin the search that a click refines */

/** @param {State} state */
export const pickedColumns = ({ show }) => (show ? show.split("\n") : []);

/** A number that is kept as it was written is none. @param {unknown} value */
export const isObject = (value) =>
  typeof value === "object" && !(/** @type {any} */ (JSON).isRawJSON?.(value));

/** @param {string} field @param {unknown} values one, or a list @param {Origin} origin */
export function valueButtons(field, values, origin) {
  return inPortions([values].flat(Infinity), (value) => [valueButton(field, value, origin)]);
}

/** @param {string} field @param {unknown} value @param {Origin} origin */
export function valueButton(field, value, { state, outline }) {
  const shown = text(value);
  if (value === null) return h("span", "quiet", "null");
  // An object has no whole value for a query to find.
  if (isObject(value)) return h("span", "", shown);
  const condition = `${quoteField(field, outline?.adds_fields)}=${quote(shown, outline?.adds_fields)}`;
  const refine = (/** @type {string} */ added) => () =>
    go("search", { ...state, ...asQuery(narrow(outline, added)) });
  /** @type {[string, () => void][]} */
  const choices = [
    ["Include", refine(condition)],
    ["Exclude", refine(`NOT ${condition}`)],
    ["Hunt everywhere", () => go("search", asQuery(hunt(shown)))],
  ];
  const label =
    shown.length > VALUE_CHARACTERS_MAX ? `${shown.slice(0, VALUE_CHARACTERS_MAX)}…` : shown || '""';
  return button(label, (event) => menu(/** @type {Element} */ (event.currentTarget), choices), "plain");
}
