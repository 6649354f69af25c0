// Calls to the node that served the page.

/**
 * @typedef {{source: string, file: string, record: number, time: string, raw: string, time_guessed?: boolean,
 *   fields?: Record<string, unknown>}} Line
 * @typedef {{source: string, from: string, to: string, reason: string}} Uncovered
 * @typedef {{status: string, lines: number, uncovered: Uncovered[], cursor?: string, lag_seconds: number,
 *   stats: Record<string, number>}} Summary
 * @typedef {{method?: string, body?: unknown, signal?: AbortSignal}} Options
 */

export class Refusal extends Error {
  /** @param {{error: string, message?: string, suggestion?: string, span?: {start: number, end: number}}} details */
  constructor(details) {
    super(details.error);
    this.details = details;
  }
}

/** @param {string} path @param {Options} options */
async function send(path, { method, body, signal }) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(`api/v1/${path}`, {
    method: method ?? (body ? "POST" : "GET"),
    headers: token ? { authorization: `Bearer ${token}` } : {},
    body: body ? JSON.stringify(body) : undefined,
    signal,
  });
  if (response.ok) return response;
  if (response.status === 401) dispatchEvent(new Event("unauthorized"));
  throw new Refusal(
    await response.json().catch(() => ({ error: `The server answered ${response.status}.` })),
  );
}

/** @param {string} path @param {Options} [options] @returns {Promise<any>} */
export async function call(path, options = {}) {
  return (await send(path, options)).json();
}

/**
 * Keeps the digits of integers that a double would round, such as 64-bit IDs.
 * @param {string} _key @param {unknown} value @param {{source?: string}} [context]
 */
function exactly(_key, value, context) {
  return Number.isInteger(value) && !Number.isSafeInteger(value) ? (context?.source ?? value) : value;
}

/** @param {string} path @param {Options} [options] @returns {AsyncGenerator<any>} */
export async function* lines(path, options = {}) {
  const body = /** @type {ReadableStream<BufferSource>} */ ((await send(path, options)).body);
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const texts = (rest + chunk.value).split("\n");
    rest = texts.pop() ?? "";
    for (const text of texts) {
      options.signal?.throwIfAborted();
      yield JSON.parse(text, /\d{16}/.test(text) ? exactly : undefined);
    }
  }
}

/** @param {string} path @param {Options} [options] */
export async function list(path, options) {
  const items = [];
  for await (const item of lines(path, options)) items.push(item);
  return items;
}

/**
 * Hands over an answer's events, and fails unless it ends with its summary.
 * @param {string} path @param {Options} options @param {(event: any) => void} onEvent @returns {Promise<Summary>}
 */
export async function answer(path, options, onEvent) {
  for await (const event of lines(path, options)) {
    if (event.type === "summary") return event;
    if (event.type === "error") throw new Refusal(event);
    onEvent(event);
  }
  throw new Error("The answer was cut short.");
}

/** What is missing for any reason but the caller's own limit. @param {Summary} summary */
export function missing(summary) {
  return summary.uncovered.filter((gap) => gap.reason !== "limit");
}
