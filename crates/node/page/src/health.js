// The health view: faults and their remedies, lag, files, delivery, nodes and running queries.

import { call, list } from "./api.js";
import { button, fill, h, sentence, showFailure, table, update } from "./dom.js";
import { faults, GONE_FILES_MAX, isSilent, LAG_SECONDS_WORRYING, secondsSinceNewestFile } from "./faults.js";
import { bytes, count, counted, duration, lag, lateLag, time } from "./format.js";
import { link } from "./route.js";
import { watchStatus } from "./status.js";

const FILES_SHOWN_MAX = 200;
const LIST_PATIENCE_MS = 7000;
/** One file may take another's place and leave the count as it was. */
const FILES_REREAD_MS = 10_000;
/** A state of files, what counts them in a source's status, and a title. */
const TROUBLED_FILES = [
  ["failed", "files_failed", "Failed files"],
  ["cut", "files_cut_short", "Files that were cut short"],
  ["gone", "files_gone", "Deleted files"],
  ["kept", "files_kept", "Files that could not be indexed again"],
];

/** @typedef {import("./dom.js").Child} Child */

/** @type {import("./route.js").View} */
export function healthView(main, _params, signal) {
  const [notice, overview, queries, age] = [h("div", "notice"), h("div"), h("div"), h("div", "empty")];
  const files = TROUBLED_FILES.map(() => h("div"));
  fill(main, notice, h("div", "scroll health", overview, queries, ...files, age));

  /** Lists that are being read. One that is slow must not hold up the rest, nor pile up. */
  const reading = new Set();
  /** When each list of files was read, and how many there were. */
  const listed = new Map();
  /** @param {Element} place @param {string} path @param {(items: any[]) => Child[]} show */
  async function showList(place, path, show) {
    if (reading.has(path)) return;
    reading.add(path);
    await list(path, { signal: AbortSignal.any([signal, AbortSignal.timeout(LIST_PATIENCE_MS)]) }).then(
      (items) => update(place, ...show(items)),
      showFailure(place),
    );
    reading.delete(path);
  }
  const cancel = (/** @type {string} */ id) =>
    call(`queries/${encodeURIComponent(id)}`, { method: "DELETE", signal }).then(
      () => fill(notice),
      showFailure(notice),
    );

  /** Only their list tells which can still be read. @type {any[] | undefined} */
  let goneFiles;
  let showOverview = () => {};

  watchStatus(({ status, heard, silence, refusal }) => {
    main.querySelector(".health")?.classList.toggle("stale", Boolean(silence || refusal));
    if (!status) return update(overview, h("div", "empty bad", refusal ?? "The node has not answered yet."));
    update(age, `As of ${time(heard).slice(11, 19)} UTC.`, refusal && h("span", "bad", ` ${refusal}`));
    const hasGone = status.sources.some((/** @type {any} */ source) => source.files_gone > 0);
    if (!hasGone) goneFiles = undefined;
    showOverview = () =>
      update(
        overview,
        faultList(status, Boolean(silence || refusal), hasGone ? goneFiles : []),
        figures(status),
        ...sections(status),
      );
    showOverview();
    if (silence || refusal) return;
    showList(queries, "queries", (running) => queriesSection(running, cancel));
    for (const [index, [state, counter, title]] of TROUBLED_FILES.entries()) {
      const total = status.sources.reduce(
        (/** @type {number} */ sum, /** @type {any} */ source) => sum + source[counter],
        0,
      );
      const path = `files?state=${state}&limit=${state === "gone" ? GONE_FILES_MAX : FILES_SHOWN_MAX}`;
      // Listing files reads the ledger, which is too dear to do at every report.
      if (!total) fill(files[index]);
      else if (listed.get(path)?.total !== total || heard - listed.get(path).heard >= FILES_REREAD_MS)
        showList(files[index], path, (items) => {
          listed.set(path, { total, heard });
          if (state === "gone") goneFiles = items;
          showOverview();
          return filesSection(title, total, items);
        });
      if (!total) listed.delete(path);
    }
  }, signal);
}

/** @param {string} text @param {boolean} worrying */
const flagged = (text, worrying) => h("span", worrying ? "bad" : "", text);

/** @param {string} title @param {string[]} columns @param {Child[][]} rows */
const section = (title, columns, rows) => [
  h("section", { hidden: !rows.length }, h("h2", {}, title), table(columns, rows)),
];

/** @param {any} status @param {boolean} isStale @param {any[]} [goneFiles] none until they are known */
function faultList(status, isStale, goneFiles) {
  const shown = faults(status, goneFiles ?? []).map(([what, remedy, gravity = "bad"]) =>
    h("div", "fault", sentence(gravity, what), sentence("remedy", remedy)),
  );
  const verdict = isStale
    ? h("div", "bad", "The node gives no status, so the cluster's health is not known.")
    : !shown.length && goneFiles && h("div", "good", "Nothing needs attention.");
  return h("div", "faults", verdict, shown);
}

/** @param {any} status */
function figures(status) {
  const estimate = status.estimated_seconds ? `, about ${duration(status.estimated_seconds)} to go` : "";
  const again = status.files_to_reindex ? `, ${count(status.files_to_reindex)} to index again` : "";
  const shown = [
    [lag(status.lag_seconds), `lag${lateLag(status)}`],
    [count(status.files_pending), `files pending${estimate}`],
    [count(status.files_indexed), `files indexed${again}`],
    [count(status.files_failed), "files failed"],
    [bytes(status.log_bytes), `of logs, ${counted(status.records, "record")}`],
  ];
  // A token that is limited to some sources is told nothing of the index.
  const ofIndex = !status.segments
    ? []
    : [
        [bytes(status.index_bytes), `of index, ${counted(status.segments, "segment")}`],
        [
          bytes(status.merge_debt.index_bytes),
          `merge debt, ${counted(status.merge_debt.segments, "segment")}`,
        ],
      ];
  return h(
    "div",
    "figures",
    ...[...shown, ...ofIndex].map(([figure, label]) => h("div", "quiet", h("b", {}, figure), label)),
  );
}

/** @param {any} source */
function sourceRow(source) {
  const silence = secondsSinceNewestFile(source);
  return [
    h("a", { href: link("search", { q: "*", sources: source.name }), title: source.url }, source.name),
    flagged(
      lag(source.lag_seconds) + lateLag(source),
      source.lag_seconds === null || source.lag_seconds > LAG_SECONDS_WORRYING,
    ),
    flagged(Number.isNaN(silence) ? "never" : `${duration(silence)} ago`, isSilent(source)),
    count(source.files_indexed),
    count(source.files_pending) +
      (source.files_to_reindex ? `, and ${count(source.files_to_reindex)} again` : ""),
    flagged(count(source.files_failed), source.files_failed > 0),
    h("span", { title: "Left out for their names" }, count(source.files_skipped)),
    bytes(source.log_bytes),
  ];
}

/** @param {any} destination */
function destinationRow({ name, kind, delivered, backlog, backlog_seconds, withheld, last_error }) {
  const waiting = backlog ? `${count(backlog)}, for ${duration(backlog_seconds)}` : "0";
  return [name, kind, count(delivered), waiting, count(withheld), flagged(last_error?.message ?? "", true)];
}

/** @param {any} node */
function nodeRow({ address, cores, zone, leader, silent_seconds }) {
  if (cores === undefined)
    return [address, "", flagged(`hung or gone for ${duration(silent_seconds)}`, true)];
  return [zone ? `${address} in ${zone}` : address, String(cores), leader ? "leader" : "well"];
}

/** @param {any} status */
function sections(status) {
  const sourceColumns = ["Source", "Lag", "Newest file", "Indexed", "Pending", "Failed", "Skipped", "Logs"];
  const destinationColumns = ["Name", "Kind", "Delivered", "Backlog", "Withheld", "Last error"];
  return [
    ...section("Sources", sourceColumns, status.sources.map(sourceRow)),
    ...section("Destinations", destinationColumns, (status.destinations ?? []).map(destinationRow)),
    ...section(
      "Nodes",
      ["Address", "Cores", "State"],
      [...status.silent_nodes, ...status.nodes].map(nodeRow),
    ),
  ];
}

/** @param {string} title @param {number} total @param {any[]} files */
function filesSection(title, total, files) {
  const cut = files.length < FILES_SHOWN_MAX ? "" : `: the first ${FILES_SHOWN_MAX} of ${count(total)}`;
  return section(
    title + cut,
    ["Source", "File", "Cause"],
    files
      .toSorted((a, b) => Number(!a.unreadable) - Number(!b.unreadable))
      .slice(0, FILES_SHOWN_MAX)
      .map((file) => [file.source, file.file, file.error ?? file.warning]),
  );
}

/** @param {any[]} running @param {(id: string) => unknown} cancel */
function queriesSection(running, cancel) {
  const rows = running.map(({ id, node, user, query, state, elapsed_seconds, scanned_bytes, error }) =>
    error
      ? [flagged(error, true), "", node, "", "", "", ""]
      : [
          h("code", {}, query.slice(0, 300)),
          user,
          node,
          state.replace("_", " "),
          duration(elapsed_seconds),
          bytes(scanned_bytes),
          // With its value, a button is not reused for another query when the table is updated.
          Object.assign(
            button("Cancel", () => cancel(id)),
            { value: id },
          ),
        ],
  );
  return section("Running queries", ["Query", "User", "Node", "State", "For", "Read", ""], rows);
}
