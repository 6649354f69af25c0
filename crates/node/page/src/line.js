// One log line: a dense row that opens to its fields, its text and its neighbours.

import { answer, missing, Unreachable } from "./api.js";
import { button, fill, h, inPortions, row, showFailure } from "./dom.js";
import { count, time } from "./format.js";
import { whenNodeAnswers } from "./status.js";
import { valueButtons } from "./values.js";

const ROW_CHARACTERS = 400;
/** Titles, headers and comments are numbered from here on. */
const RECORD_MAX = 1e12;
const NEIGHBOUR_CHARACTERS = 4000;
const LEAD_CHARACTERS = 50;
/** As style.css has them: a character, what stands beside a line's text, and the lines of a row on a phone. */
const [CHARACTER_PIXELS, BESIDE_PIXELS, PHONE_PIXELS, PHONE_LINES] = [7.5, 600, 800, 2];
const HIGHLIGHTED_CHARACTERS_MAX = 100_000;

/** @typedef {import("./highlight.js").Finder | null} Finder */

/** @param {string} text @param {Finder} finder */
const placesIn = (text, finder) => finder?.(text.slice(0, HIGHLIGHTED_CHARACTERS_MAX)) ?? [];

/** @param {string} text @param {[number, number][]} places */
function highlighted(text, places) {
  const marked = places.flatMap(([start, end], index) => [
    text.slice(places[index - 1]?.[1] ?? 0, start),
    h("mark", {}, text.slice(start, end)),
  ]);
  return [...marked, text.slice(places.at(-1)?.[1] ?? 0)];
}

/** Starts near the first match, which in a long record would be out of sight. @param {string} raw @param {Finder} finder */
function excerpt(raw, finder) {
  const places = placesIn(raw, finder);
  const [first, itsEnd] = places[0] ?? [0, 0];
  const pixels = innerWidth > PHONE_PIXELS ? innerWidth - BESIDE_PIXELS : PHONE_LINES * innerWidth;
  const room = Math.floor(pixels / CHARACTER_PIXELS);
  const from = itsEnd > room ? Math.max(0, first - Math.min(LEAD_CHARACTERS, room >> 2)) : 0;
  const shown = places.filter(([start]) => start < from + ROW_CHARACTERS);
  const text = raw.slice(from, from + ROW_CHARACTERS);
  return [
    from > 0 && "…",
    ...highlighted(
      text,
      shown.map(([start, end]) => [start - from, end - from]),
    ),
  ];
}

/** @param {import("./api.js").Line} line @param {boolean} isHit */
function neighbour({ record, raw }, isHit) {
  const rest = raw.length - NEIGHBOUR_CHARACTERS;
  function showAll() {
    fill(element, `${record}  ${raw}`);
  }
  const element = h(
    "pre",
    isHit ? "hit" : "",
    `${record}  ${raw.slice(0, NEIGHBOUR_CHARACTERS)}`,
    rest > 0 && button(`… ${count(rest)} more characters`, showAll, "plain link"),
  );
  return element;
}

/**
 * Where a line is, its text, and a button for the lines around it.
 * @param {import("./api.js").Line} line @param {Finder} finder @param {string} [alert] the ID of one that it raised
 */
export function evidence(line, finder, alert) {
  const { source, file, record } = line;
  const around = h("div", "around");
  let reading = new AbortController();
  async function showAround() {
    reading.abort();
    reading = new AbortController();
    fill(around);
    // With its time and text, the line is found even if its file has been rotated since.
    const gone = line.gone_unknown ? undefined : (line.gone ?? false);
    const body = { source, file, record, time: line.time, raw: line.raw, gone };
    /** @type {import("./api.js").Line[]} */
    const lines = [];
    const twin = new URLSearchParams(alert ? { alert } : line.version ? { version: line.version } : {});
    const summary = await answer(
      twin.size ? `context?${twin}` : "context",
      { body, signal: reading.signal },
      (event) => {
        if (event.type === "line") lines.push(event);
      },
    );
    const distance = (/** @type {import("./api.js").Line} */ it) => Math.abs(it.record - record);
    const [hit] = lines.filter((it) => it.raw === line.raw).sort((a, b) => distance(a) - distance(b));
    const now = hit ?? lines[0] ?? line;
    fill(
      around,
      now.file !== file && h("div", "warn", `The line is now in ${now.file}.`),
      hit && hit.record !== record && h("div", "warn", `The line is now record ${hit.record}.`),
      lines.map((it) => neighbour(it, it === hit)),
    );
    around.append(...missing(summary).map((gap) => h("div", "bad", gap.reason)));
  }
  const tryAround = () =>
    showAround().catch((error) => {
      showFailure(around)(error);
      if (error instanceof Unreachable)
        whenNodeAnswers(() => around.isConnected && tryAround(), reading.signal);
    });
  const place = `${source}: ${file}, ${record > RECORD_MAX ? "header or comment" : `record ${record}`}${line.time_guessed ? " (its time is a guess)" : ""}`;
  const bar = h("div", "bar", h("span", "quiet", place), button("Surrounding lines", tryAround));
  return [bar, around, h("pre", {}, highlighted(line.raw, placesIn(line.raw, finder)))];
}

/** @param {{time: string, time_guessed?: boolean}} line */
export function timeOf(line) {
  return line.time_guessed
    ? h("span", { className: "time guessed", title: "This time is a guess" }, time(line.time))
    : h("span", "time", time(line.time));
}

/** @param {import("./api.js").Line} line @param {Finder} finder @param {import("./values.js").Origin} origin */
export function lineRow(line, finder, origin) {
  const text = h("span", "grow", ...excerpt(line.raw, finder));
  const title = "It is shown from the index's copy";
  const gone = line.gone && h("span", { className: "gone warn", title }, "no longer in its file");
  return row([timeOf(line), h("span", "source", line.source), text, gone], () => {
    const fields = inPortions(Object.entries(line.fields ?? {}), ([name, values]) => [
      h("dt", {}, name),
      h("dd", {}, valueButtons(name, values, origin)),
    ]);
    const cut =
      line.fields_cut && h("div", "warn", "It has more fields than are listed. All can be searched.");
    return [...evidence(line, finder), h("dl", {}, fields), cut];
  });
}
