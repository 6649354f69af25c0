// Writing queries for the user. The node alone parses them.

/**
 * A query's parts and bounds, as the node read them.
 * @typedef {{filter: string, stages: string, matching: string, adds_fields: boolean, columns: string[],
 *   field_columns: string[], sought: string[], from: string | null, to: string | null}} Outline
 */

const IPV6 = /^[\da-f]*(:[\da-f.]*){7}$|^[\da-f:]*::[\da-f:.]*$/i;
const IPV4 = /^\d+(\.\d+){3}$/;
/** Its other spellings need no quotes anyway. */
const MAC = /^[\da-f]{1,2}(:[\da-f]{1,2}){5}$/i;

/**
 * Bytes that were not UTF-8 are shown as U+FFFD, and only a wildcard finds them.
 * @param {string} value @param {boolean} [always] In `where`, a bare word may be taken for a field.
 */
export function quote(value, always) {
  const plain = !always && /^[\w.@-]+$/.test(value) && !/^(and|or|not|in|null)$|^-|^hxxp/i.test(value);
  const quoted = `"${value.replaceAll('"', '""').replace(/\ufffd+/g, '"*"')}"`;
  // Under NOT or OR, the node asks whether such a star is meant as a wildcard.
  if (/^\*|\*$/.test(value) && !value.includes("\ufffd")) return `text(${quoted})`;
  return plain ? value : quoted;
}

/** Only a regular expression heeds case. @param {string} value */
export const exactly = (value) =>
  `/^${value.replace(/[\\^$.*+?()[\]{}|/]/g, "\\$&").replace(/\s/g, (it) => `\\u{${it.charCodeAt(0).toString(16)}}`)}$/`;

/** @param {string} field @param {boolean} [always] */
export function quoteField(field, always) {
  return /^[a-z_][^*]*$/i.test(field) ? quote(field, always) : `"${field.replaceAll('"', '""')}"`;
}

/** An address is left bare, so that it is found in any spelling. @param {string} value */
export function hunt(value) {
  return IPV6.test(value) || MAC.test(value) ? value : quote(value);
}

/** @param {Outline} outline */
export const isLoneAddress = ({ matching }) => IPV4.test(matching) || IPV6.test(matching);

/** @param {Outline | undefined} outline @param {string} condition */
export function narrow(outline, condition) {
  // The filter comes before the stages, and so would not see a field that they add.
  if (outline?.adds_fields && !outline.columns.length) return `${outline.matching} | where ${condition}`;
  return [outline?.filter, condition, outline?.stages].filter(Boolean).join(" ");
}

/** For an address. Left unmarked, a query of several lines could be taken for a list. @param {string} q */
export function asQuery(q) {
  return { q, as: /[\r\n\t]/.test(q) ? "query" : undefined };
}
