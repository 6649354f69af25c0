// The query box, with how its text is read or what is wrong with it.

import { call, Refusal } from "./api.js";
import { button, fill, h, sentence } from "./dom.js";
import { counted, scanCost } from "./format.js";
import { isList, withValuesOnOneLine } from "./list-guess.js";

const PAUSE_BEFORE_CHECK_MS = 250;
const MIRRORED_CHARACTERS_MAX = 4000;
/** A box turns a carriage return into a line feed, so one that a query looks for is shown as this. */
const RETURN = "␍";

/**
 * @param {string} initial @param {boolean} initialIsList
 * @param {() => object} scope @param {() => void} submit @param {AbortSignal} signal
 */
export function queryBox(initial, initialIsList, scope, submit, signal) {
  const hasReturns = !initialIsList && initial.includes("\r");
  const shown = hasReturns ? initial.replaceAll("\r", RETURN) : initial;
  const typed = () => (hasReturns ? input.value.replaceAll(RETURN, "\r") : input.value);
  const placeholder =
    "10.1.2.3     domain(evil.com)     user=root | count by host     or paste a list of indicators";
  const input = h("textarea", {
    value: shown,
    rows: 1,
    spellcheck: false,
    autocapitalize: "off",
    ariaLabel: "Query",
    placeholder,
  });
  // It lies behind the input with the same text, which gives the box its height and the mistake its underline.
  const mirror = h("pre", { ariaHidden: "true" }, `${shown.slice(0, MIRRORED_CHARACTERS_MAX)} `);
  const reading = h("div", { className: "reading quiet", role: "status" });
  let [timer, holdsList] = [0, initialIsList];

  /** Several words may be either, so the guess can be overruled. */
  function switchButton(isMistaken = false) {
    const flip = () => {
      holdsList = !holdsList;
      submit();
    };
    const label = holdsList ? "Run as one query" : "Sweep as a list";
    return (
      (holdsList || isMistaken || /[\s,;]/.test(input.value.trim())) && button(label, flip, "plain link")
    );
  }

  async function check() {
    const text = typed();
    if (!text.trim()) return fill(reading);
    const asked = holdsList
      ? call("sweep-lists", { body: { list: text }, signal })
      : call("explain", { body: { ...scope(), query: text }, signal });
    const read = await asked.catch((error) => error);
    if (text !== typed()) return;
    if (read instanceof Refusal) return showMistake(read.details);
    if (read instanceof Error) return fill(reading);
    if (holdsList)
      return fill(reading, `A sweep of ${counted(read.indicators.length, "indicator")}`, switchButton());
    fill(
      reading,
      "Read as ",
      h("code", {}, read.query),
      " · ",
      read.must_scan ? h("span", "warn", `scans ${scanCost(read.cost)}`) : "uses the index",
      switchButton(),
      ...(text === initial ? [] : (read.hints ?? [])).map((/** @type {string} */ hint) =>
        sentence("warn", hint),
      ),
    );
  }

  /** @param {Refusal["details"]} mistake */
  function showMistake({ error, message, suggestion, span }) {
    fill(reading, h("span", "bad", message ?? error), suggestion && ` · ${suggestion}`, switchButton(true));
    if (!span) return;
    const encoded = new TextEncoder().encode(typed());
    const part = (/** @type {number} */ from, to = encoded.length) =>
      new TextDecoder("utf-8", { ignoreBOM: true }).decode(encoded.slice(from, to)).replaceAll("\r", RETURN);
    fill(mirror, part(0, span.start), h("u", {}, part(span.start, span.end) || " "), `${part(span.end)} `);
  }

  input.oninput = () => {
    holdsList = isList(holdsList ? input.value : withValuesOnOneLine(input.value), holdsList);
    fill(mirror, `${input.value.slice(0, MIRRORED_CHARACTERS_MAX)} `);
    clearTimeout(timer);
    timer = setTimeout(check, PAUSE_BEFORE_CHECK_MS);
  };
  input.onscroll = () => (mirror.scrollTop = input.scrollTop);
  input.onkeydown = (event) => {
    if (event.key === "Escape") input.blur();
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    submit();
  };
  input.onpaste = (event) => {
    const pasted = event.clipboardData?.getData("text") ?? "";
    const kept = input.value.slice(0, input.selectionStart) + input.value.slice(input.selectionEnd);
    if (kept.trim() || !isList(pasted, true)) return;
    event.preventDefault();
    [input.value, holdsList] = [pasted, true];
    submit();
  };
  check();
  return { element: h("div", "query", mirror, input), input, reading, typed, holdsList: () => holdsList };
}
