// The controls that choose a time range and sources.

import { list } from "./api.js";
import { fill, h, select } from "./dom.js";
import { duration } from "./format.js";
import { persistently } from "./status.js";

const HOUR_MS = 3600e3;
/** It is in no list of sources, and is searched only by name. */
const AUDIT_LOG = "_audit";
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

/** A range such as "Last day" is shown as its times once it has grown by this much, as in an old link. */
const STRETCH_MAX = 1.05;

/** @param {URLSearchParams} params */
function rangeIn(params) {
  const [last, from] = [params.get("last"), params.get("from")];
  const isStretched = Date.now() - Date.parse(from ?? "") > Number(last) * HOUR_MS * STRETCH_MAX;
  return last && !isStretched ? last : from || params.get("to") ? "custom" : "";
}

/**
 * @param {URLSearchParams} params @param {AbortSignal} signal
 * @param {(isChosen: boolean) => void} onChange is told of every change, and again once the user has finished choosing
 */
export function scopeControls(params, signal, onChange) {
  const [from, to] = ["from", "to"].map((name) =>
    h("input", {
      value: params.get(name) ?? "",
      className: "mono",
      size: 24,
      oninput: () => onChange(false),
      ariaLabel: name,
      placeholder: `${name}, in UTC`,
    }),
  );
  const asked = rangeIn(params);
  // A saved search may have any length of time.
  const other = RANGES.some(([hours]) => hours === asked)
    ? []
    : [[asked, `Last ${duration(Number(asked) * 3600)}`]];
  const range = select("Time range", [...RANGES, ...other], asked);
  const showTimes = () => (from.hidden = to.hidden = range.value !== "custom");
  range.onchange = () => onChange(showTimes());
  showTimes();

  const chosen = new Set(params.get("sources")?.split(","));
  const [label, choices] = [h("summary"), h("div")];
  const picker = h("details", "picker", label, choices);
  picker.onkeydown = (event) => void (event.key === "Escape" && (picker.open = false));
  const relabel = () =>
    fill(label, chosen.size > 2 ? `${chosen.size} sources` : [...chosen].join(", ") || "All sources");
  /** @param {string} name */
  const checkbox = (name) => {
    const onchange = () => {
      if (!chosen.delete(name)) chosen.add(name);
      relabel();
      picker.ontoggle = () => picker.open || onChange(true);
      onChange(false);
    };
    return h(
      "label",
      name === AUDIT_LOG ? "administers" : "",
      h("input", { type: "checkbox", checked: chosen.has(name), onchange }),
      name,
    );
  };
  relabel();
  persistently(() => list("sources", { signal }), signal).then(
    (sources) =>
      fill(
        choices,
        ...[...new Set([...sources.map((source) => source.name), ...chosen, AUDIT_LOG])].map(checkbox),
      ),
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
  /** The same for the same choice, whenever it is asked. */
  const choice = () => JSON.stringify([range.value, from.value, to.value, [...chosen].sort()]);
  return { elements: [range, from, to, picker], state, choice };
}

/** For a request. @param {Record<string, string | undefined>} state */
export function requestScope({ from, to, sources }) {
  return { from: from || undefined, to: to || undefined, sources: sources ? sources.split(",") : undefined };
}
