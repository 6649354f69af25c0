// The lists view: what is stored and watched, and how far each has been hunted.

import { list, Unreachable } from "./api.js";
import { fill, h, sentence, showFailure, table, update } from "./dom.js";
import { count, duration, time } from "./format.js";
import { link } from "./route.js";
import { whenNodeAnswers } from "./status.js";

const RELOAD_MILLISECONDS = 3000;

/** @type {import("./route.js").View} */
export function listsView(main, _params, signal) {
  const body = h("div", "scroll");
  const advice = "Add a list, or bring one up to date, with `spoor list add NAME FILE --watch --retro 90d`.";
  fill(main, h("div", "bar outcome", sentence("quiet", advice)), body);

  /** @param {any[]} lists */
  function show(lists) {
    const rows = lists.map((it) => [
      it.name,
      count(it.entries),
      it.watch ? h("span", it.level, it.level) : h("span", "quiet", "no"),
      hunt(it),
      it.expires_seconds !== null && `after ${duration(it.expires_seconds)}`,
      time(it.updated_at),
      h(
        "span",
        "values",
        h("a", { href: link("search", { q: `list(${it.name})` }) }, "search"),
        h("a", { href: link("alerts", { rule: `list/${it.name}` }) }, "alerts"),
      ),
    ]);
    update(body, table(["List", "Entries", "Watched", "Hunted back", "Entries expire", "Updated", ""], rows));
    setTimeout(reload, RELOAD_MILLISECONDS);
  }
  function reload() {
    list("lists", { signal }).then(show, (error) => {
      showFailure(body)(error);
      if (error instanceof Unreachable) whenNodeAnswers(reload, signal);
    });
  }
  reload();
}

/** @param {any} list @returns {import("./dom.js").One[]} */
function hunt({ watch, retro_seconds, hunt }) {
  if (!watch || retro_seconds === null) return [];
  const gaps = (hunt?.unfinished ?? []).map((/** @type {any} */ gap) => sentence("warn", gap.reason));
  return [duration(retro_seconds), hunt && `, ${hunt.state}`, ...gaps];
}
