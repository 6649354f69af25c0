// Matches over time. Dragging zooms, and what an answer did not cover is hatched.

import { fill, h } from "./dom.js";
import { count, gapText, time } from "./format.js";

const BARS_MAX = 160;
const STEP_SECONDS = [1, 5, 15, 60, 300, 900, 3600, 10800, 21600, 86400, 259200, 604800, 2592000, 31536000];
const DRAG_PIXELS_MIN = 4;

/** The width of a bar, in milliseconds. @param {number} spanMs */
export function stepFor(spanMs) {
  return 1000 * (STEP_SECONDS.find((seconds) => spanMs / 1000 / seconds <= BARS_MAX) ?? 315360000);
}

/** @param {(from: string, to: string) => void} zoom */
export function histogram(zoom) {
  const element = h("div", { className: "histogram", role: "img", ariaLabel: "Matches over time" });
  let [start, end] = [0, 0];

  /** @param {string} className @param {number} from @param {number} to @param {string} title */
  function band(className, from, to, title) {
    const [left, right] = [from, to].map(
      (at) => Math.min(Math.max((at - start) / (end - start), 0), 1) * 100,
    );
    const drawn = h("div", { className, title });
    Object.assign(drawn.style, { left: `${left}%`, width: `calc(${right - left}% - 1px)` });
    return drawn;
  }

  /**
   * @param {import("./timeline.js").Timeline} timeline
   * @param {import("./api.js").Uncovered[]} unreadable where lines could not be read, though the index may count them
   */
  function draw(timeline, unreadable = []) {
    const {
      points,
      range: [from, to],
      grain,
      uncovered,
      lost = [],
      mayHoldLost,
      isUnchecked,
    } = timeline;
    // A bar holds whole spans of the count, or it would stand at the wrong time.
    const step = Math.ceil(stepFor(to - from) / grain) * grain;
    const floor = (/** @type {number} */ at) => Math.floor(at / step) * step;
    [start, end] = [floor(from), floor(to - 1) + step];
    /** @type {Map<number, number>} */
    const buckets = new Map();
    for (const [at, lines] of points) buckets.set(floor(at), (buckets.get(floor(at)) ?? 0) + lines);
    const peak = Math.max(0, ...buckets.values());
    const bars = [...buckets].map(([at, lines]) => {
      const bar = band("bucket", at, at + step, `${count(lines)} from ${time(at).slice(0, 19)}`);
      bar.style.height = `${(lines / peak) * 80}%`;
      return bar;
    });
    const known = [...uncovered, ...unreadable];
    const isKnown = (/** @type {import("./api.js").Uncovered} */ { source, from, to }) =>
      known.some(
        (it) =>
          it.source === source &&
          Date.parse(it.from) <= Date.parse(from) &&
          Date.parse(it.to) >= Date.parse(to),
      );
    const hatched = new Map(
      [...known, ...lost.filter((it) => !isKnown(it))].map((gap) => [gapText(gap), gap]),
    );
    const gaps = [...hatched.values()].map((gap) =>
      band("uncovered", Date.parse(gap.from), Date.parse(gap.to), `${gap.source}: ${gap.reason}`),
    );
    const ticks = [0, 25, 50, 75, 100].map((percent) => {
      const tick = h(
        "span",
        "tick",
        time(start + ((end - start) * percent) / 100).slice(0, step < 86400e3 ? 19 : 10),
      );
      Object.assign(tick.style, { left: `${percent}%`, translate: `-${percent}%` });
      return tick;
    });
    const total = points.reduce((sum, [, lines]) => sum + lines, 0);
    const extent = uncovered.some((gap) => gap.code === "limit")
      ? "shown, of more"
      : uncovered.length && !lost.length && !mayHoldLost
        ? "in what was covered"
        : unreadable.length
          ? "indexed, of which some cannot be read"
          : lost.length || mayHoldLost
            ? "indexed, of which some may be in deleted files"
            : "in all";
    const sum = isUnchecked ? `Up to ${count(total)}` : `${count(total)} ${extent}`;
    fill(element, gaps, ...bars, ...ticks, h("span", "peak", `${sum}, ${count(peak)} in the tallest bar`));
  }

  /** @param {PointerEvent} event */
  function timeAt(event) {
    const { left, width } = element.getBoundingClientRect();
    return start + Math.min(Math.max((event.clientX - left) / width, 0), 1) * (end - start);
  }

  element.onpointerdown = (down) => {
    if (start === end) return;
    const range = (/** @type {PointerEvent} */ event) => [timeAt(down), timeAt(event)].sort((a, b) => a - b);
    element.setPointerCapture(down.pointerId);
    element.onpointermove = (move) => {
      const [from, to] = range(move);
      element.querySelector(".selection")?.remove();
      element.append(band("selection", from, to, ""));
    };
    element.onpointerup = (up) => {
      element.onpointermove = element.onpointerup = null;
      element.querySelector(".selection")?.remove();
      const [from, to] = range(up).map((at) => new Date(at).toISOString());
      if (Math.abs(up.clientX - down.clientX) >= DRAG_PIXELS_MIN) zoom(from, to);
    };
  };
  return { element, draw };
}
