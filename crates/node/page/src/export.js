// Saves a whole answer as a file.

import { answer, missing } from "./api.js";
import { h } from "./dom.js";
import { gapText, text } from "./format.js";

const LINES_MAX = 1_000_000;
const GAPS_SHOWN_MAX = 10;

/** A leading quote makes a spreadsheet show a cell instead of computing it. @param {unknown} value */
function csvCell(value) {
  const cell = text(value);
  const inert = /^\s*[=+\-@]/.test(cell) && Number.isNaN(Number(cell)) ? `'${cell}` : cell;
  return `"${inert.replaceAll('"', '""')}"`;
}

/** @param {any} event @returns {object} */
function cells(event) {
  const { time, source, file, record, raw, indicator, count, first_seen, last_seen, sources } = event;
  return (
    event.values ??
    (event.type === "line"
      ? { time, source, file, record, raw }
      : { indicator, count, first_seen, last_seen, sources })
  );
}

/** What is missing gets a column and rows of its own, so that it travels with the file. @param {object[]} rows @param {string[]} lacking */
function csv(rows, lacking) {
  const columns = Object.keys(rows[0] ?? {});
  const last = (/** @type {string} */ cell) => (lacking.length ? [cell] : []);
  return [
    [...columns, ...last("not covered")],
    ...rows.map((row) => [...Object.values(row), ...last("")]),
    ...lacking.map((what) => [...columns.map(() => ""), what]),
  ]
    .filter((values) => values.length)
    .map((values) => `${values.map(csvCell).join(",")}\r\n`);
}

/** Gives what the user must know about the file, if anything. @param {"csv" | "jsonl"} format @param {string} path @param {object} request @param {AbortSignal} signal */
export async function exportAnswer(format, path, request, signal) {
  /** @type {any[]} */
  const events = [];
  const isResult = (/** @type {any} */ event) => ["line", "row", "indicator"].includes(event.type);
  const body = path === "search" ? { ...request, limit: LINES_MAX } : request;
  const summary = await answer(path, { body, signal }, (event) => {
    if (isResult(event) || ["rejected", "skipped"].includes(event.type)) events.push(event);
  });
  // Any smaller limit is the query's own.
  const isCut = summary.lines >= LINES_MAX && missing(summary).length < summary.uncovered.length;
  const lacking = [
    ...events.filter((event) => !isResult(event)).map((it) => `${it.text ?? it.indicator}: ${it.reason}`),
    ...(isCut ? summary.uncovered : missing(summary)).map(gapText),
  ];
  const parts =
    format === "csv"
      ? csv(events.filter(isResult).map(cells), lacking)
      : [...events, summary].map((event) => `${JSON.stringify(event)}\n`);
  const href = URL.createObjectURL(new Blob(parts));
  const extent = lacking.length ? "partial" : summary.uncovered.length ? "limited" : summary.status;
  h("a", { href, download: `spoor-${extent}.${format}` }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
  if (isCut) return "The export holds the first million results; `spoor search` has no limit.";
  const more = lacking.length > GAPS_SHOWN_MAX ? "; the file names the rest" : "";
  return lacking.length
    ? `The export is partial, and lacks ${lacking.slice(0, GAPS_SHOWN_MAX).join("; ")}${more}.`
    : "";
}
