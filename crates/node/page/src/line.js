// One log line: a dense row that opens to its fields, its text and its neighbours.

import { answer, missing } from "./api.js";
import { button, fill, h, row, showFailure } from "./dom.js";
import { time } from "./format.js";
import { valueButton } from "./values.js";

const ROW_CHARACTERS = 400;
const LEAD_CHARACTERS = 50;
const HIGHLIGHTED_CHARACTERS_MAX = 100_000;

/** @param {string} text @param {RegExp | null} pattern */
function highlighted(text, pattern) {
  if (!pattern || text.length > HIGHLIGHTED_CHARACTERS_MAX) return [text];
  return text.split(pattern).map((part, index) => (index % 2 ? h("mark", {}, part) : part));
}

/** Starts near the first match, which in a long record would be out of sight. @param {string} raw @param {RegExp | null} pattern */
function excerpt(raw, pattern) {
  const first = pattern ? raw.search(pattern) : 0;
  const start = first > 2 * LEAD_CHARACTERS ? first - LEAD_CHARACTERS : 0;
  return (start ? "…" : "") + raw.slice(start, start + ROW_CHARACTERS);
}

/** Where a line is, its text, and a button for the lines around it. @param {import("./api.js").Line} line @param {RegExp | null} pattern */
export function evidence(line, pattern) {
  const { source, file, record } = line;
  const around = h("div", "around");
  async function showAround() {
    fill(around);
    const summary = await answer("context", { body: { source, file, record, time: line.time } }, (event) => {
      if (event.type === "line")
        around.append(
          h(
            "pre",
            event.record === record ? "hit" : "",
            `${event.record}  ${event.raw.slice(0, 10 * ROW_CHARACTERS)}`,
          ),
        );
    });
    around.append(...missing(summary).map((gap) => h("div", "bad", gap.reason)));
  }
  const place = `${source}: ${file}, record ${record}${line.time_guessed ? " (it has no time, so the file's is used)" : ""}`;
  const bar = h(
    "div",
    "bar",
    h("span", "quiet", place),
    button("Surrounding lines", () => showAround().catch(showFailure(around))),
  );
  return [bar, around, h("pre", {}, ...highlighted(line.raw, pattern))];
}

/** @param {import("./api.js").Line} line @param {RegExp | null} pattern @param {import("./values.js").State} state */
export function lineRow(line, pattern, state) {
  const text = h("span", "grow", ...highlighted(excerpt(line.raw, pattern), pattern));
  return row([h("span", "time", time(line.time)), h("span", "source", line.source), text], () => {
    const fields = Object.entries(line.fields ?? {}).flatMap(([name, values]) => [
      h("dt", {}, name),
      h("dd", {}, ...[values].flat().map((value) => valueButton(name, value, state))),
    ]);
    return [...evidence(line, pattern), h("dl", {}, ...fields)];
  });
}
