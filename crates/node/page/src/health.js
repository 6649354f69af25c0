// The health view: lag, silence, failed files, merge debt and delivery.

import { call, list } from "./api.js";
import { fill, h, showFailure, table } from "./dom.js";
import { bytes, count, duration } from "./format.js";
import { link } from "./route.js";

export const LAG_SECONDS_WORRYING = 60;
const SILENCE_SECONDS_WORRYING = 3600;
const REFRESH_MS = 2000;
const FAILED_FILES_SHOWN_MAX = 200;

/** @type {import("./route.js").View} */
export function healthView(main, _params, signal) {
  const body = h("div", "scroll");
  fill(main, body);
  async function refresh() {
    const status = await call("status", { signal });
    const failed = status.files_failed
      ? await list(`files?state=failed&limit=${FAILED_FILES_SHOWN_MAX}`, { signal })
      : [];
    // Replacing the tables would take away the user's focus or selection.
    if (body.contains(document.activeElement) || !getSelection()?.isCollapsed) return;
    fill(body, ...problems(status), figures(status), ...sections(status, failed));
  }
  const keepFresh = () =>
    refresh()
      .catch(showFailure(body))
      .then(() => signal.aborted || setTimeout(keepFresh, REFRESH_MS));
  keepFresh();
}

/** @param {string} text @param {boolean} worrying */
const flagged = (text, worrying) => h("span", worrying ? "bad" : "", text);

/** @param {any} status */
function problems(status) {
  const forgotten = Object.entries(status.counting?.forgotten_early ?? {});
  return [
    !status.current &&
      "The cluster did not answer just now; these are the last figures that this node heard.",
    status.alerting_error ?? status.counting?.last_error?.message,
    status.counting?.last_loss?.message,
    ...forgotten.map(
      ([rule, matches]) => `Rule ${rule} outgrew its memory and forgot ${matches} matches early.`,
    ),
  ].map((problem) => problem && h("div", "notice bad", problem));
}

/** @param {any} status */
function figures(status) {
  const estimate = status.estimated_seconds ? `, about ${duration(status.estimated_seconds)} to go` : "";
  const shown = [
    [duration(status.lag_seconds), "lag"],
    [count(status.files_pending), `files pending${estimate}`],
    [count(status.files_indexed), "files indexed"],
    [count(status.files_failed), "files failed"],
    [bytes(status.log_bytes), `of logs, ${count(status.records)} records`],
    [bytes(status.index_bytes), `of index, ${count(status.segments)} segments`],
    [bytes(status.merge_debt.index_bytes), `merge debt, ${count(status.merge_debt.segments)} segments`],
  ];
  return h("div", "figures", ...shown.map(([figure, label]) => h("div", "quiet", h("b", {}, figure), label)));
}

/** @param {any} source */
function sourceRow(source) {
  const newest = source.last_file_at ?? source.last_published;
  const silence = Math.max(0, (Date.now() - Date.parse(newest)) / 1000);
  return [
    h("a", { href: link("search", { q: "*", sources: source.name }), title: source.url }, source.name),
    flagged(duration(source.lag_seconds), source.lag_seconds > LAG_SECONDS_WORRYING),
    newest ? flagged(`${duration(silence)} ago`, silence > SILENCE_SECONDS_WORRYING) : flagged("never", true),
    count(source.files_indexed),
    count(source.files_pending),
    flagged(count(source.files_failed), source.files_failed > 0),
    bytes(source.log_bytes),
    flagged(
      [source.listing_error, source.indexing_error, source.queue_error].filter(Boolean).join("; "),
      true,
    ),
  ];
}

/** @param {any} destination */
function destinationRow({ name, kind, delivered, backlog, backlog_seconds, withheld, last_error }) {
  const waiting = backlog ? `${count(backlog)}, for ${duration(backlog_seconds)}` : "0";
  return [name, kind, count(delivered), waiting, count(withheld), flagged(last_error?.message ?? "", true)];
}

/** @param {any} status @param {any[]} failed */
function sections(status, failed) {
  /** @type {[string, string[], import("./dom.js").Child[][]][]} */
  const tables = [
    [
      "Sources",
      ["Source", "Lag", "Newest file", "Indexed", "Pending", "Failed", "Logs", "Problem"],
      status.sources.map(sourceRow),
    ],
    ["Failed files", ["Source", "File", "Cause"], failed.map((file) => [file.source, file.file, file.error])],
    [
      "Destinations",
      ["Name", "Kind", "Delivered", "Backlog", "Withheld", "Last error"],
      (status.destinations ?? []).map(destinationRow),
    ],
    [
      "Nodes",
      ["Address", "Cores", ""],
      status.nodes.map((/** @type {any} */ node) => [
        node.address,
        String(node.cores),
        node.leader && "leader",
      ]),
    ],
  ];
  return tables
    .filter(([, , rows]) => rows.length)
    .flatMap(([title, columns, rows]) => [h("h2", {}, title), table(columns, rows)]);
}
