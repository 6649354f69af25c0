// Numbers and times for people. Times are always UTC.

const NUMBERS = new Intl.NumberFormat("en");

export const LEVELS = ["informational", "low", "medium", "high", "critical"];

/** @param {number} value */
export function count(value) {
  return NUMBERS.format(value);
}

/** @param {number} value @param {string} noun */
export function counted(value, noun) {
  return `${count(value)} ${noun}${value === 1 ? "" : "s"}`;
}

/** @param {number} value */
export function bytes(value) {
  const power = Math.floor(Math.log10(Math.max(value, 1)) / 3);
  return `${(value / 1000 ** power).toFixed(power && 1)} ${["B", "kB", "MB", "GB", "TB", "PB", "EB"][power]}`;
}

/** @param {number} seconds */
export function duration(seconds) {
  if (seconds < 1) return `${Math.round(seconds * 1000)} ms`;
  if (seconds < 120) return `${seconds.toFixed(1)} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  return seconds < 172800 ? `${(seconds / 3600).toFixed(1)} h` : `${Math.round(seconds / 86400)} days`;
}

/** @param {number | null} seconds */
export function lag(seconds) {
  return seconds === null ? "not known" : duration(seconds);
}

/**
 * How long a late file under an old prefix may have gone unseen, if that is much longer than the lag.
 * @param {{lag_seconds: number | null, late_lag_seconds?: number | null}} lags
 */
export function lateLag({ lag_seconds, late_lag_seconds: late }) {
  if (lag_seconds === null) return "";
  if (late === null) return ", late files: not known";
  return late && late > lag_seconds + 60 ? `, late files: up to ${duration(late)}` : "";
}

/** @typedef {{log_bytes: number, scan_seconds: number, dollars?: number}} Cost */

/** @param {Cost} cost */
export function scanCost({ log_bytes, scan_seconds, dollars = 0 }) {
  const price = dollars >= 0.01 ? `, for about $${dollars.toFixed(2)}` : "";
  return `${bytes(log_bytes)} in about ${duration(scan_seconds)}${price}`;
}

/** @param {any} event of an answer's progress */
export function progressText({ segments_done, segments, blocks_done, blocks, raw_bytes }) {
  return `${count(segments_done)} of ${count(segments)} segments · ${count(blocks_done)} of ${count(blocks)} blocks · ${bytes(raw_bytes)} read `;
}

/** @param {string | number | null | undefined} value */
export function time(value) {
  return value === null || value === undefined
    ? ""
    : new Date(value).toISOString().replace("T", " ").slice(0, -1);
}

/** @param {import("./api.js").Uncovered} gap */
export function gapText({ source, from, to, reason }) {
  const bound = (/** @type {string} */ at) =>
    at.startsWith("1677") ? "the start" : at.startsWith("2262") ? "the end" : time(at);
  return `${source} from ${bound(from)} to ${bound(to)}: ${reason}`;
}

/** A field's value as text. @param {unknown} value @returns {string} */
export function text(value) {
  if (Array.isArray(value)) return value.map(text).join(", ");
  return value !== null && typeof value === "object" ? JSON.stringify(value) : String(value ?? "");
}
