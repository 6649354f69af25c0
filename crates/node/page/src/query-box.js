// The query box, with how the query is read or what is wrong with it.

import { call, Refusal } from "./api.js";
import { fill, h } from "./dom.js";
import { bytes, count, duration } from "./format.js";
import { indicators } from "./query-text.js";

const PAUSE_BEFORE_CHECK_MS = 250;

/** @param {string} initial @param {() => object} scope @param {() => void} submit @param {AbortSignal} signal */
export function queryBox(initial, scope, submit, signal) {
  const placeholder =
    "10.1.2.3     domain(evil.com)     user=root | count by host     or paste a list of indicators";
  const input = h("textarea", {
    value: initial,
    rows: 1,
    spellcheck: false,
    ariaLabel: "Query",
    placeholder,
  });
  // It lies behind the input with the same text, which gives the box its height and the mistake its underline.
  const mirror = h("pre", { ariaHidden: "true" }, `${initial} `);
  const reading = h("div", { className: "reading quiet", role: "status" });
  let timer = 0;

  async function check() {
    const query = input.value;
    const list = indicators(query);
    if (list || !query.trim()) return fill(reading, list && `A sweep of ${count(list.length)} indicators`);
    const plan = await call("explain", { body: { ...scope(), query }, signal }).catch((error) => error);
    if (query !== input.value) return;
    if (plan instanceof Refusal) return showMistake(plan.details);
    if (plan instanceof Error) return;
    const scan = `scans about ${bytes(plan.cost.log_bytes)} in ${duration(plan.cost.scan_seconds)}`;
    fill(
      reading,
      "Read as ",
      h("code", {}, plan.query),
      " · ",
      plan.must_scan ? h("span", "warn", scan) : "uses the index",
    );
  }

  /** @param {Refusal["details"]} mistake */
  function showMistake({ error, message, suggestion, span }) {
    fill(reading, h("span", "bad", message ?? error), suggestion && ` · ${suggestion}`);
    if (!span) return;
    const encoded = new TextEncoder().encode(input.value);
    const part = (/** @type {number} */ from, to = encoded.length) =>
      new TextDecoder().decode(encoded.slice(from, to));
    fill(mirror, part(0, span.start), h("u", {}, part(span.start, span.end) || " "), `${part(span.end)} `);
  }

  input.oninput = () => {
    fill(mirror, `${input.value.slice(0, 4000)} `);
    clearTimeout(timer);
    timer = setTimeout(check, PAUSE_BEFORE_CHECK_MS);
  };
  input.onkeydown = (event) => {
    if (event.key === "Escape") input.blur();
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    submit();
  };
  input.onpaste = (event) => {
    const pasted = event.clipboardData?.getData("text") ?? "";
    if (!indicators(pasted)) return;
    event.preventDefault();
    input.value = pasted;
    submit();
  };
  check();
  return { element: h("div", "query", mirror, input), input, reading };
}
