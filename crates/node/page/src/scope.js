// The controls that choose a time range and sources.

import { list } from "./api.js";
import { fill, h, select } from "./dom.js";

const HOUR_MS = 3600e3;
/** @type {[string, string][]} hours back, and their names */
const RANGES = [
  ["", "All time"],
  ["1", "Last hour"],
  ["24", "Last day"],
  ["168", "Last week"],
  ["720", "Last 30 days"],
  ["8760", "Last year"],
  ["custom", "From … to …"],
];

/** @param {URLSearchParams} params @param {AbortSignal} signal */
export function scopeControls(params, signal) {
  const [from, to] = ["from", "to"].map((name) =>
    h("input", {
      value: params.get(name) ?? "",
      className: "mono",
      size: 24,
      ariaLabel: name,
      placeholder: `${name}, in UTC`,
    }),
  );
  const range = select("Time range", RANGES, params.get("last") ?? (from.value || to.value ? "custom" : ""));
  range.onchange = () => (from.hidden = to.hidden = range.value !== "custom");
  range.dispatchEvent(new Event("change"));

  const chosen = new Set(params.get("sources")?.split(","));
  const [label, choices] = [h("summary"), h("div")];
  const relabel = () =>
    fill(label, chosen.size > 2 ? `${chosen.size} sources` : [...chosen].join(", ") || "All sources");
  /** @param {string} name */
  const choice = (name) => {
    const onchange = () => {
      if (!chosen.delete(name)) chosen.add(name);
      relabel();
    };
    return h("label", {}, h("input", { type: "checkbox", checked: chosen.has(name), onchange }), name);
  };
  relabel();
  list("sources", { signal }).then(
    (sources) =>
      fill(choices, ...[...new Set([...sources.map((source) => source.name), ...chosen])].map(choice)),
    () => {},
  );

  /** For an address. A relative range gets a fixed start, and no end, since a log's clock may be ahead of this one. */
  function state() {
    const sources = [...chosen].join(",");
    if (range.value === "custom") return { from: from.value.trim(), to: to.value.trim(), sources };
    if (!range.value) return { sources };
    const start = new Date(Date.now() - Number(range.value) * HOUR_MS);
    return { last: range.value, from: start.toISOString(), sources };
  }
  return { elements: [range, from, to, h("details", "picker", label, choices)], state };
}

/** For a request. @param {Record<string, string | undefined>} state */
export function requestScope({ from, to, sources }) {
  return { from: from || undefined, to: to || undefined, sources: sources ? sources.split(",") : undefined };
}
