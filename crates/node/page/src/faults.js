// What is wrong with the cluster, each with what to do about it.

import { count, counted, duration, time } from "./format.js";

/** A quiet source with notifications is listed only every 90 seconds. */
export const LAG_SECONDS_WORRYING = 120;
export const GONE_FILES_MAX = 10_000;
const SILENCE_SECONDS_WORRYING = 3600;

/** @typedef {[what: string, remedy: string, gravity?: "warn"]} Fault one that only warns may be as the user meant */

/** @param {any} source @returns {number} NaN if it never had a file */
export function secondsSinceNewestFile(source) {
  return Math.max(0, (Date.now() - Date.parse(source.last_file_at ?? source.last_published)) / 1000);
}

/** @param {any} source */
export const isSilent = (source) => !(secondsSinceNewestFile(source) <= SILENCE_SECONDS_WORRYING);

/** @param {any} source @param {any[]} goneFiles @returns {(Fault | false)[]} */
function ofSource(source, goneFiles) {
  const { name, url, listing_error, indexing_error, queue_error, overlap, lag_seconds, files_pending } =
    source;
  const silence = secondsSinceNewestFile(source);
  // Of the others the index has the only copy, which a dismissal would delete.
  const lost = goneFiles.filter((file) => file.source === name && file.unreadable).length;
  return [
    listing_error && [
      `${name} cannot be listed, so new files are not found: ${listing_error}`,
      `Check that ${url} exists and that the nodes may list it. Listing resumes by itself.`,
    ],
    indexing_error && [
      `Indexing of ${name} is held up: ${indexing_error}`,
      "Check that the nodes may write to the index, and may read the logs and use their key if they are encrypted. The files are tried again by themselves.",
    ],
    queue_error && [
      `The queue of ${name} cannot be read: ${queue_error}`,
      "Check the queue's URL and that the nodes may receive and delete its messages. Until then, listing finds files more slowly.",
    ],
    overlap && [
      `${name}: ${overlap}`,
      "Remove one of the two with `spoor source remove`, or narrow it with `spoor source set --exclude`.",
    ],
    source.files_failed > 0 && [
      `${counted(source.files_failed, "file")} of ${name} could not be indexed, so answers that may need them are partial.`,
      `Each cause is listed below. Put a sound copy in the file's place, or accept its loss with \`spoor source dismiss ${name}\`.`,
    ],
    source.files_cut_short > 0 && [
      `${counted(source.files_cut_short, "file")} of ${name} could be read only in part, so answers that may need the rest are partial.`,
      `Each is listed below. Put a whole copy in the file's place, or accept the loss with \`spoor source dismiss ${name}\`.`,
    ],
    lost > 0 && [
      `${counted(lost, "indexed file")} of ${name} can no longer be found, so answers that need their lines are partial.`,
      `Restore them, or accept the loss with \`spoor source dismiss ${name}\`. If a lifecycle rule deletes them, give the source a retention as short.`,
    ],
    source.files_kept > 0 && [
      `${counted(source.files_kept, "file")} of ${name} could not be indexed again, and are searched as they were first read.`,
      `Mend the cause that is listed below, then run \`spoor source reindex ${name}\`.`,
    ],
    source.files_skipped > 0 && [
      `${counted(source.files_skipped, "file")} of ${name} ${source.files_skipped === 1 ? "is" : "are"} not searched, being excluded, hidden, temporary or linked${source.skipped_names?.length ? `, such as ${source.skipped_names.join(", ")}` : ""}.`,
      "To index one, rename it, or change the source's exclusions with `spoor source set`. A folder counts as one file.",
      "warn",
    ],
    ...(source.warnings ?? []).map((/** @type {string} */ warning) => [
      warning,
      `If a setting is the cause, change it with \`spoor source set ${name}\`, then run \`spoor source reindex ${name}\`.`,
    ]),
    lag_seconds === null &&
      !listing_error && [
        `The lag of ${name} is not known, so recent lines may be missing from answers.`,
        "It is known once the source has been listed, as `spoor status --wait` does at once.",
      ],
    lag_seconds > LAG_SECONDS_WORRYING &&
      !listing_error &&
      !indexing_error && [
        `${name} lags by ${duration(lag_seconds)}, with ${counted(files_pending, "file")} pending.`,
        "A backfill clears by itself. If the lag keeps growing, start more nodes.",
      ],
    isSilent(source) &&
      !listing_error &&
      !files_pending && [
        Number.isNaN(silence)
          ? `${name} has never had a file.`
          : `${name} has had no new file for ${duration(silence)}.`,
        `If it should have, check whatever writes to ${url}.`,
      ],
  ];
}

/** @param {any} destination @returns {(Fault | false)[]} */
function ofDestination({ name, backlog, unreadable, last_error, paused_until }) {
  return [
    backlog > 0 &&
      last_error && [
        `${counted(backlog, "alert")} cannot be delivered to ${name}: ${last_error.message}`,
        paused_until
          ? `Paused until ${time(paused_until).slice(11, 19)} UTC, as its answer asks. Nothing is dropped, and delivery resumes by itself.`
          : "Nothing is dropped, and delivery resumes by itself. If this lasts, check its address and secret.",
      ],
    unreadable > 0 && [
      `${counted(unreadable, "alert")} cannot be read from the index's store, so ${name} has had only stand-ins.`,
      "Restore the objects that the stand-ins name, and the alerts are sent. Meanwhile a backtest finds their lines.",
    ],
  ];
}

/** @param {any} declined @returns {Fault} */
function ofDeclinedDuty({ node, duty, cause }) {
  return [
    `Node ${node} has given up a duty (${duty}): ${cause}`,
    "Another node takes it over, if there is one. Mend the cause, or restart this node.",
  ];
}

/** @param {any} node @returns {Fault} */
function ofSilentNode({ address, silent_seconds }) {
  return [
    `Node ${address} is hung, killed or cut off: it has not answered for ${duration(silent_seconds)}.`,
    "The others have taken over its work. Restart it or start another; it holds nothing that could be lost.",
  ];
}

/** The gravest first. @param {any} status @param {any[]} goneFiles @returns {Fault[]} */
export function faults(status, goneFiles) {
  const alerting = status.alerting_error ?? status.counting?.last_error?.message;
  return [
    !status.current && [
      "The cluster did not answer just now; these are the last figures that this node heard.",
      "A change of leader takes seconds. If this lasts, check that this node reaches the index's store and the other nodes.",
    ],
    ...status.silent_nodes.map(ofSilentNode),
    ...(status.declined_duties ?? []).map(ofDeclinedDuty),
    !status.sources.length && [
      "There is no source, so nothing is searched and no rule can fire.",
      "Add one with `spoor source add NAME URL`.",
    ],
    status.rules_broken > 0 && [
      `Saved rules that cannot run: ${status.rules_broken}.`,
      "The list of rules says why. Mend each and save it again.",
    ],
    ...(status.scheduled_rules ?? []).map((/** @type {any} */ { warning, not_judged }) => [
      warning,
      not_judged
        ? "Mend the cause or the rule, and they are judged. To give them up, disable the rule and enable it again."
        : "No period is skipped. Check the lag of its sources, or give it a longer `schedule`.",
    ]),
    ...(status.first_seen_rules ?? []).map((/** @type {any} */ { warning }) => [
      warning,
      "No match is skipped. Give the rule `sources`, so that it waits for no unrelated one.",
    ]),
    ...(status.lists ?? []).map(
      (/** @type {any} */ { warning }) => warning && [warning, "Check the job that runs `spoor list add`."],
    ),
    alerting && [
      `Alerting is held up: ${alerting}`,
      "Check that the nodes reach the index's store. If the rules are lost, add them again with `spoor rule add --replace-lost`.",
    ],
    status.counting?.last_loss && [
      status.counting.last_loss.message,
      "Backtest the counting rules over that time to see what they missed.",
    ],
    status.counting?.lag_seconds >= 60 && [
      `Counting is ${count(Math.round(status.counting.lag_seconds))} s behind, with ${count(status.counting.backlog)} matches to go.`,
      "No match is skipped, but the alerts of counting rules are late. Narrow the rules that match most.",
    ],
    ...Object.entries(status.counting?.held_seconds ?? {}).map(([rule, seconds]) => [
      `A verdict of rule ${rule} has waited ${count(Number(seconds))} s for files to be indexed.`,
      "It is given once the sources that the rule reads have caught up.",
    ]),
    ...Object.entries(status.counting?.not_judged ?? {}).map(([rule, verdicts]) => [
      `Rule ${rule} has withheld ${counted(Number(verdicts), "verdict")}, since the windows may have lacked matches.`,
      status.counting.denied_sources?.[rule]
        ? `Make readable, delete or dismiss the denied or archived files of ${status.counting.denied_sources[rule].join(", ")}.`
        : "Backtest the rule to see what it would have found.",
    ]),
    ...(status.destinations ?? []).flatMap(ofDestination),
    ...status.sources.flatMap((/** @type {any} */ source) => ofSource(source, goneFiles)),
    goneFiles.length >= GONE_FILES_MAX && [
      `Only the first ${count(GONE_FILES_MAX)} deleted files were checked for lines that can no longer be read.`,
      "An answer that needs such lines is partial, and names their time.",
      "warn",
    ],
  ].filter(Boolean);
}
