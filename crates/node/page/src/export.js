// Saves a whole answer as a file.

import { answer, missing } from "./api.js";
import { button, h } from "./dom.js";
import { counted, gapText, text } from "./format.js";
import { inBackground } from "./tasks.js";

const LINES_MAX = 1_000_000;
const GAPS_SHOWN_MAX = 10;
const QUERY_CHARACTERS_SHOWN = 60;

/**
 * @typedef {{events: any[], summary?: import("./api.js").Summary}} Shown it has a summary only if it is a whole answer
 * @typedef {{path: string, body: {query?: string, list?: string, to?: string}, columns?: string[], shown: Shown}} Question
 *   `columns` are those of its rows
 */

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

/** @param {any} event */
const isResult = (event) => ["line", "row", "indicator"].includes(event.type);

/** A line stays the same when its file is renamed. @param {any} event */
const identity = (event) =>
  JSON.stringify(event.type === "line" ? [event.source, event.time, event.raw] : cells(event));

/** Programs look a column up by its name, and a name such as `@time` calls nothing. @param {string} name */
const csvTitle = (name) => (/^@[\w.@-]*$/.test(name) ? `"${name}"` : csvCell(name));

/** @param {unknown[]} values */
const csvRow = (values) => values.map(csvCell).join(",");

/**
 * What is missing gets a column and rows of its own, so that it travels with the file.
 * @param {string[]} columns @param {string[]} rows @param {string[]} lacking
 */
function csv(columns, rows, lacking) {
  const header = lacking.length ? [...columns, "not covered"] : columns;
  const ending = lacking.length ? ',""\r\n' : "\r\n";
  return [
    `${header.map(csvTitle).join(",")}\r\n`,
    ...rows.map((row) => row + ending),
    ...lacking.map((what) => `${csvRow([...columns.map(() => ""), what])}\r\n`),
  ];
}

/** @param {() => Question} question @param {() => Promise<string | undefined>} end of the answer that is shown */
export function exportButtons(question, end) {
  /** @param {"csv" | "jsonl"} format */
  const start = (format) => () => {
    const asked = question();
    const name = (asked.body.query ?? asked.body.list ?? "").slice(0, QUERY_CHARACTERS_SHOWN);
    inBackground(
      JSON.stringify([format, asked.path, asked.body]),
      `Exporting “${name}”`,
      async (signal, onProgress) =>
        exportAnswer(format, { ...asked, body: { ...asked.body, to: await end() } }, signal, onProgress),
    );
  };
  return [button("Export CSV", start("csv"), "export"), button("JSON", start("jsonl"), "export")];
}

/**
 * Gives what the user must know about the file, if anything.
 * @param {"csv" | "jsonl"} format @param {Question} question @param {AbortSignal} signal @param {(event: any) => void} onProgress
 */
async function exportAnswer(format, { path, body: request, columns: ofRows, shown }, signal, onProgress) {
  /** @type {string[][]} */
  const [rows, notSearched] = [[], []];
  const columns = ofRows?.length
    ? ofRows
    : Object.keys(cells({ type: path === "search" ? "line" : "indicator" }));
  const onScreen = shown.events.filter(isResult).map(identity);
  let [results, gone, differs] = [0, 0, false];
  /** @param {any} event */
  function take(event) {
    if (event.type === "progress") return onProgress(event);
    const isNotSearched = ["rejected", "skipped"].includes(event.type);
    if (isNotSearched) notSearched.push(`${event.text ?? event.indicator}: ${event.reason}`);
    if (isResult(event)) {
      differs ||= results < onScreen.length ? onScreen[results] !== identity(event) : Boolean(shown.summary);
      results += 1;
      gone += Number(Boolean(event.gone));
    } else if (!isNotSearched || format === "csv") return;
    const values = /** @type {Record<string, unknown>} */ (cells(event));
    rows.push(format === "csv" ? csvRow(columns.map((name) => values[name])) : `${JSON.stringify(event)}\n`);
  }
  // Counts change with every file that lands, so a whole table is saved as it is shown. Lines are shown with their fields.
  const whole = path === "sweep" || ofRows?.length ? shown.summary : undefined;
  if (whole) shown.events.forEach(take);
  const body = path === "search" ? { ...request, limit: LINES_MAX } : request;
  const summary = whole ?? (await answer(path, { body, signal }, take));
  differs ||= results < onScreen.length;
  // Any smaller limit is the query's own.
  const isCut = summary.lines >= LINES_MAX && missing(summary).length < summary.uncovered.length;
  const lacking = [...notSearched, ...(isCut ? summary.uncovered : missing(summary)).map(gapText)];
  const parts = format === "csv" ? csv(columns, rows, lacking) : [...rows, `${JSON.stringify(summary)}\n`];
  const href = URL.createObjectURL(new Blob(parts));
  const extent = lacking.length ? "partial" : summary.uncovered.length ? "limited" : summary.status;
  h("a", { href, download: `spoor-${extent}.${format}` }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
  const more = lacking.length > GAPS_SHOWN_MAX ? "; the file names the rest" : "";
  const caveats = [
    isCut && "The export holds the first million results; `spoor search` has no limit.",
    !isCut &&
      lacking.length > 0 &&
      `The export is partial, and lacks ${lacking.slice(0, GAPS_SHOWN_MAX).join("; ")}${more}.`,
    // Programs read a CSV, so it has no column for that.
    format === "csv" &&
      gone > 0 &&
      `The export has ${counted(gone, "line")} no longer in any file. JSON marks them.`,
    differs &&
      "The export differs from what is shown, since the logs have changed meanwhile. Search again to see the same.",
  ];
  return caveats.filter(Boolean).join(" ");
}
