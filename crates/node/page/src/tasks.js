// Work that takes a while: it shows its progress and can be cancelled. Exports also outlast their view.

import { button, fill, h } from "./dom.js";
import { progressText } from "./format.js";

/** Below the header, while there is anything in it. */
const tray = h("div", "notice");
/** @type {Set<string>} */
const running = new Set();

/** @typedef {(signal: AbortSignal, onProgress: (event: any) => void) => Promise<string | void>} Work it may give a caveat */

/**
 * Shows the work in `line` while it runs. Gives whatever must be said of it afterwards.
 * @param {HTMLElement} line @param {string} doing @param {Work} work
 */
export async function watched(line, doing, work) {
  const [cancel, progress] = [new AbortController(), h("span", "quiet")];
  fill(
    line,
    `${doing}… `,
    progress,
    button("Cancel", () => cancel.abort()),
  );
  try {
    return await work(cancel.signal, (event) => event.segments && fill(progress, progressText(event)));
  } catch (error) {
    const { name, message } = /** @type {Error} */ (error);
    return name === "AbortError" ? undefined : `${doing} failed: ${message}`;
  } finally {
    fill(line);
  }
}

/** Does nothing if work of this key is running. @param {string} key @param {string} doing @param {Work} work */
export async function inBackground(key, doing, work) {
  if (running.has(key)) return;
  running.add(key);
  const line = h("div");
  tray.append(line);
  document.querySelector("main")?.before(tray);
  const caveat = await watched(line, doing, work);
  running.delete(key);
  const dismiss = () => {
    line.remove();
    if (!tray.children.length) tray.remove();
  };
  if (caveat) fill(line, h("span", "warn", `${caveat} `), button("Dismiss", dismiss));
  else dismiss();
}

addEventListener("beforeunload", (leaving) => running.size && leaving.preventDefault());
