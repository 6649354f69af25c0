// Gets the counts that the histogram draws.

import { answer, call, list, missing, needsScan, Refusal } from "./api.js";
import { GONE_FILES_MAX } from "./faults.js";
import { stepFor } from "./histogram.js";
import { someReport } from "./status.js";

const DAY_MS = 86400e3;
/** Nobody asked for the histogram, so it reads no more lines than these. */
const READ_LINES_MAX = 2000;
const READ_LINES_MAX_AFTER_A_LOSS = 100_000;

/**
 * @typedef {import("./query-text.js").Outline} Outline
 * @typedef {{points: [number, number][], range: [number, number], grain: number, uncovered: import("./api.js").Uncovered[],
 *   lost?: import("./api.js").Uncovered[], lostMatches?: import("./api.js").Uncovered[], mayHoldLost?: boolean, isUnchecked?: boolean}} Timeline each point counts
 *   `grain` milliseconds, and `lost` is where the count may hold lines of deleted files. Of those times, `lostMatches`
 *   are the ones in which their own source has matches
 * @typedef {{signal: AbortSignal, onProgress?: (event: any) => void}} Options
 */

/** The search's range, or where it has none, the matches'. @param {Outline} outline @param {[number, number][]} points @param {number} step */
function rangeOf(outline, points, step) {
  const [start, end] = [outline.from, outline.to].map((bound) => (bound ? Date.parse(bound) : null));
  const times = points.length ? points.map(([at]) => at) : [end ?? Date.now()];
  const from = start ?? times.reduce((a, b) => Math.min(a, b)) - (points.length ? 0 : DAY_MS);
  const to = end ?? times.reduce((a, b) => Math.max(a, b)) + step;
  return /** @type {[number, number]} */ ([from, Math.max(to, from + 1)]);
}

/**
 * From the lines on the page, which costs nothing. What a limit cut off is drawn as uncovered.
 * @param {Outline} outline @param {import("./api.js").Line[]} lines @param {import("./api.js").Uncovered[]} uncovered @returns {Timeline}
 */
export function timelineOfLines(outline, lines, uncovered) {
  /** @type {[number, number][]} */
  const points = lines.map((line) => [Date.parse(line.time), 1]);
  return { points, range: rangeOf(outline, points, 1), grain: 1, uncovered };
}

const stepOf = (/** @type {Timeline} */ { range }) => stepFor(range[1] - range[0]);

/**
 * @param {object} request @param {Outline} outline @param {Options} options @param {number} step
 * @returns {Promise<Timeline>}
 */
async function countInSteps(request, outline, { signal, onProgress }, step, measure = "count") {
  const query = `${outline.matching} | stats ${measure} by @time(${step / 1000}s)`;
  /** @type {[number, number][]} */
  const points = [];
  const summary = await answer("search", { body: { ...request, query }, signal }, (event) => {
    if (event.type === "row") points.push([Date.parse(event.values.time), event.values.count]);
    else if (event.type === "progress") onProgress?.(event);
  });
  return { points, range: rangeOf(outline, points, step), grain: step, uncovered: missing(summary) };
}

/**
 * Counts every match, by day if the range has no start.
 * @param {object} request @param {Outline} outline @param {Timeline} ofLines of the newest lines @param {Options} options
 */
export const countRoughly = (request, outline, ofLines, options) =>
  countInSteps(request, outline, options, outline.from ? stepOf(ofLines) : DAY_MS);

/**
 * Counts again more finely if the matches lie close, and finds out which of them can be read.
 * @param {{sources?: string[]}} request @param {Outline} outline @param {Timeline} counted roughly
 * @param {{scans: boolean, uncovered: import("./api.js").Uncovered[]}} lines the answer of lines. If it scans, so does any count
 * @param {Options} options @param {(counted: Timeline) => void} onChecking is given the index's count while its lines are read
 */
export async function refineCount(request, outline, counted, lines, options, onChecking) {
  const [{ signal }, { scans }] = [options, lines];
  /** @param {number} step @param {string} [measure] */
  const countBy = (step, measure) => countInSteps(request, outline, options, step, measure);
  // Each count narrows the range, and so the step. A scan is too dear to repeat often.
  for (let left = scans ? 1 : Infinity; left > 0 && stepOf(counted) < counted.grain; left--) {
    if (counted.uncovered.some(needsScan)) break;
    counted = await countBy(stepOf(counted));
  }
  // A scan has read its lines, and so has met every gap.
  if (scans) return counted;
  const withLosses = await sourcesWithLosses(request, [...lines.uncovered, ...counted.uncovered], signal);
  // The index also counts the lines of deleted files. Only reading the lines tells which matches those are.
  const total = counted.points.reduce((sum, [, lines]) => sum + lines, 0);
  if (total <= (withLosses.length ? READ_LINES_MAX_AFTER_A_LOSS : READ_LINES_MAX)) {
    if (!counted.uncovered.length) onChecking({ ...counted, isUnchecked: true });
    const read = await countBy(counted.grain, "count(@raw) as count").catch((error) => {
      if (!(error instanceof Refusal)) throw error;
    });
    if (read && !read.uncovered.some(needsScan)) return read;
  }
  /** @param {string} name */
  async function lossesOf(name) {
    const lost = await lostTimes(name, counted.range, signal);
    const ofSource = { ...request, sources: [name] };
    const own = lost?.length ? (await countInSteps(ofSource, outline, options, counted.grain)).points : [];
    const hasMatches = (/** @type {import("./api.js").Uncovered} */ { from, to }) =>
      own.some(([at]) => at <= Date.parse(to) && at + counted.grain > Date.parse(from));
    return { lost, withMatches: lost?.filter(hasMatches) ?? [] };
  }
  const losses = await Promise.all(withLosses.map(lossesOf));
  return {
    ...counted,
    lost: losses.flatMap((it) => it.lost ?? []),
    lostMatches: losses.flatMap((it) => it.withMatches),
    mayHoldLost: losses.some((it) => !it.lost) || counted.uncovered.some(isDeletion),
  };
}

/** @param {import("./api.js").Uncovered} gap */
const isDeletion = (gap) => gap.code === "file_deleted";

/**
 * Those of the search that have deleted files. The status learns of one only seconds after a search has met it.
 * @param {object} request @param {import("./api.js").Uncovered[]} met @param {AbortSignal} signal @returns {Promise<string[]>}
 */
export async function sourcesWithLosses(request, met, signal) {
  /** @type {{name: string, files_gone: number}[]} */
  const all = (await someReport(signal)).status?.sources ?? [];
  const known = all.filter((source) => source.files_gone > 0).map((source) => source.name);
  const names = [...new Set([...known, ...met.filter(isDeletion).map((gap) => gap.source)])];
  // The node knows which sources the query's @source leaves.
  const searched = names.length ? (await call("explain", { body: request, signal })).sources : [];
  return names.filter((name) => searched.includes(name));
}

/**
 * Where in the range the source has deleted files, with neighbours joined.
 * @param {string} source @param {[number, number]} range @param {AbortSignal} signal
 * @returns {Promise<import("./api.js").Uncovered[] | null>} null if there are too many to list, and the index has copies of all that were
 */
async function lostTimes(source, [start, end], signal) {
  const asked = new URLSearchParams({ state: "gone", source, limit: String(GONE_FILES_MAX) });
  const files = await list(`files?${asked}`, { signal });
  const times = files.flatMap(({ unreadable: it }) => (it ? [[it.from, it.to].map(Date.parse)] : []));
  if (files.length === GONE_FILES_MAX) {
    const [from, to] = [start, end].map((at) => new Date(at).toISOString());
    const reason = "too many log files were deleted to tell of which times";
    return times.length ? [{ source, from, to, code: "too_many", reason }] : null;
  }
  /** @type {number[][]} */
  const joined = [];
  for (const [from, to] of times.sort(([a], [b]) => a - b)) {
    const last = joined.at(-1);
    if (from >= end || to < start) continue;
    if (last && from - last[1] < stepFor(end - start) / 2) last[1] = Math.max(last[1], to);
    else joined.push([from, to]);
  }
  return joined.map((bounds) => {
    const [from, to] = bounds.map((at) => new Date(at).toISOString());
    return { source, from, to, code: "file_deleted", reason: "log files of this time were deleted" };
  });
}
