// The lists view: what is stored and watched and how far each has been hunted, or one list's entries.

import { call, list, mayPass } from "./api.js";
import { button, fill, h, sentence, showFailure, table, update } from "./dom.js";
import { count, duration, text, time } from "./format.js";
import { go, link } from "./route.js";
import { whenNodeAnswers } from "./status.js";

const RELOAD_MILLISECONDS = 3000;
const ENTRIES_SHOWN_MAX = 200;

/** @type {import("./route.js").View} */
export function listsView(main, params, signal) {
  const name = params.get("name");
  if (name) showEntries(main, name, params.get("contains") ?? "", signal);
  else showLists(main, signal);
}

/** @param {HTMLElement} main @param {AbortSignal} signal */
function showLists(main, signal) {
  const body = h("div", "scroll");
  const advice = "Add a list, or bring one up to date, with `spoor list add NAME FILE --watch --retro 90d`.";
  fill(main, h("div", "bar outcome", sentence("quiet", advice)), body);

  /** @param {any[]} lists */
  function show(lists) {
    const rows = lists.map((it) => [
      h("a", { href: link("lists", { name: it.name }) }, it.name),
      [count(it.entries), it.warning && sentence("warn", it.warning)],
      it.watch ? h("span", it.level, it.level) : h("span", "quiet", "no"),
      hunt(it),
      it.expires_seconds !== null && `after ${duration(it.expires_seconds)}`,
      time(it.updated_at),
      h(
        "span",
        "values",
        it.indicators > 0 && h("a", { href: link("search", { q: `list(${it.name})` }) }, "search"),
        it.watch && h("a", { href: link("alerts", { rule: `list/${it.name}` }) }, "alerts"),
      ),
    ]);
    update(body, table(["List", "Entries", "Watched", "Hunted back", "Entries expire", "Updated", ""], rows));
    setTimeout(reload, RELOAD_MILLISECONDS);
  }
  function reload() {
    list("lists", { signal }).then(show, (error) => {
      showFailure(body)(error);
      if (mayPass(error)) whenNodeAnswers(reload, signal);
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

/** @param {HTMLElement} main @param {string} name @param {string} contains @param {AbortSignal} signal */
function showEntries(main, name, contains, signal) {
  const [notice, body] = [h("div", { className: "notice", role: "status" }), h("div", "scroll")];
  const sought = h("input", {
    value: contains,
    placeholder: "Entries that hold",
    ariaLabel: "Filter",
    size: 40,
  });
  sought.onchange = () => go("lists", { name, contains: sought.value });
  fill(main, h("div", "bar outcome", h("b", {}, name), sought), notice, body);
  const path = `lists/${encodeURIComponent(name)}`;

  /** @param {any[]} entries */
  function show(entries) {
    const rows = entries.map((it) => [
      it.entry,
      it.kind,
      time(it.added_at),
      it.row !== null && it.row !== it.entry && text(it.row),
      button("Remove", () => remove(it.entry), "changes"),
    ]);
    const more = `These are ${count(ENTRIES_SHOWN_MAX)} entries, and there may be more. Give some text to narrow them.`;
    fill(
      body,
      entries.length
        ? table(["Entry", "Kind", "Added", "Listed as", ""], rows)
        : sentence("notice", "No entry."),
      entries.length === ENTRIES_SHOWN_MAX && sentence("notice", more),
    );
  }
  /** @param {string} entry */
  function remove(entry) {
    if (!confirm(`Remove ${entry} from ${name}? A later file that has it brings it back.`)) return;
    call(`${path}/removals`, { method: "POST", body: { entry }, signal }).then(reload, showFailure(notice));
  }
  function reload() {
    const query = new URLSearchParams({ contains, limit: String(ENTRIES_SHOWN_MAX) });
    list(`${path}/entries?${query}`, { signal }).then(show, showFailure(body));
  }
  reload();
}
