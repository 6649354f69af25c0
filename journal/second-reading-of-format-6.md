# A second reading of the tests and judges that changed after 0.4.0

A model that wrote none of them read each change. Its three objections were then acted on: the backfill's gap excuses no saved line in the lab, the simulation allows no gap for an unread
upload in a source that replaces, and the trials of real tools run under the suite's load again. Those mends had no further reader.

| Change | Verdict | Why |
|---|---|---|
| The lab's check and drills meet the backfill's gap | **Must be mended** | They take it for any other gap, which excuses every line in its range, and it has no start. An answer under load with a false backfill and no saved line would pass. A drill asks only that some fault be under way. |
| The simulation allows a gap for an upload that was outgrown unread | **Must be mended** | It also allows one in a source that replaces, where the manual has none. Otherwise it is sound: it needs a commit that was never acknowledged, and at the end each saved file needs a gap of its own. |
| The trials of real tools run on a quiet machine | **Not yet justified** | The move followed a failure under load that may have been a real false gap. It is fair once they pass under load with the fix, 777ed79b. |
| The lab allows a gap for an upload that was outgrown unread | Sound | It excuses no line, allows one row for each ETag, and leaves out the source that replaces. A lasting gap now needs a failed row. The stand-in's ETags are no MD5s, so the proof by ETag is never tried under faults, and a false gap for a version that was read but never seen would pass. |
| The lab allows a gap for a version that 0.4.0 had taken over | Wider than the manual, but excuses no line | It allows a row for every version that was outgrown before the upgrade ended, even one that was listed as indexed before any new node started. It applies only with `--upgrade-from`. |
| A line's mark may be unknown | Sound | The lab allows it only while a search might as well fail. The simulation also demands a fault of the catalog and a warning. A wrong `gone` is still caught. |
| The simulation judges errors by their cause | Stricter on the whole | Any error of a later page, and any refusal as unavailable, used to pass. A backfill's gap has no excuse there. |
| The checked upgrade replaces nodes one by one | Stricter | The pardons for 0.2.0 are gone, and the load keeps its damaged files, uploads in parts and Parquet. |
| The oracle knows spellings and readings | Sound | It follows the changed manual, and brings both sides to one spelling by its own method. |
| The Python judge: outgrown uploads, cut uploads, backfills and erased alerts | Sound, as far as it was read | None of these gaps excuses a saved line, and each needs a failed row or a cause. After a restore, the extension allows a backfill in any answer but the final ones, which is longer than the manual does. |
| The test of a recovered node uses `--relapse` | Sound by construction | The seeds are the same, and a run that misses the case now fails. No record was found that it fails when its fix is taken out. |
| 360 seeds for the stale snapshot, not 120 | Sound | The share that must be caught is the same, and the first 120 stay. |
| The drills and the promise check run first and alone | Sound | No limit, seed or workload of theirs changed. |
| A stopped node's messages may come back within 23 s, not 3 | A changed limit, but it catches the same fault | A message that is not given back stays hidden for 30 s. |
| The cost of an incremental backup is tested with one seed | Weaker in one way | It is no fault test, and the two sizes are now compared. But the limit of 80 reads was reached with other IDs, so it holds only for this seed. |
| Tests that ran format 4 are gone | Justified | That format is never in force. Those of the upgrade have heirs in `releases.rs` and `format_5.rs`: the earlier split, the misdated lines, moved and joined objects, and the first overwrite. No fix was seen to go with one. |
| Tests that demanded a guess now demand a gap, and those of sampling are gone | Justified | Only proof ends an unread version. Those that moved to a store with MD5s keep their assertions. |
| Expected failures that now assert defined behaviour | Justified, but they are no fixes | They are the archive behind an unread log, half a split, a lasting hole, a trimmed log under `replace`, a hidden namesake, a copy that comes back, an export's count, a split log, a date in prose, a first overwrite without prints, and three cases of alert IDs. Undated lines around an early LF also stay as they were. |
| The test of a client's CRs has another input | Narrower, as the manual now is | Forged dated lines after CRs get records of their own if they outnumber the LFs of the first 64 KiB. The old input was such a file. |
| A hash that is present costs three requests, not one | Intended | It is the price of finding it with marks. |
| Hidden files, replays, addresses with ports and written tabs change their tests | Justified | Each follows an intended change, with exact assertions. |
| Three tests wait for a restored index's first listing | Justified | Answers are partial until then. The drill of export and import already waits for complete answers. |
| New tests that could fail by chance | None found | The fixed folders and ports of `releases.rs` are held under a lock. The other new sleeps in tests are lower bounds. |
| Revised batches, erasures, removed sources, debts, joint groups, replays, missing zones, `Order::Take`, the new part of a glimpse, the sixth edition, groups and sessions | Gated | Each has a check of the format or of the edition where it is written. |
| A backfill's register, a restore's access, gap codes, unknown marks and the renamed looks | Not all gated, and harmless | 0.4.0 never reads the register, passes over the JSON keys, and only fails to answer a call that it does not know. |
| Snappy is read under format 5 too | Not checked | It has no gate, on the ground that its blocks are plain copies. |

## From 35ee8df3 on

Read by a model that had written none of these changes: every hunk of a test that lost a line. The old forms were not run.

| File | Verdict | The change |
|---|---|---|
| alerts, `debts.rs` | Stricter | Two shards that judge at once are no longer left out |
| cli, `real_tools/trial.rs` | Stricter | No failed file is dismissed any more |
| indexer, `untraced.rs` | Stricter | The known issue is an ordinary test, and indexes again twice |
| cli, `audit.rs` | The right behaviour changed | A refusal for its sources now waits for its record (P76), so the searches that fill the queue run side by side. The test now shows that it is full |
| indexer, `hidden.rs` | The right behaviour changed | It wanted lines under both names, which was the doubling. It now wants exact counts (P2) |
| page, `sign-on.test.js` | The right behaviour changed | A group that is added again revives no session (P137). Three more spoilt tokens |
| cli, `spellings.rs` | As strict | The old lines have their old expectations. Only the new `::ffff:` lines differ with quotes and without |
| alerts, `expiry.rs`; indexer, `cluster.rs`, `mounts.rs`, `ousted.rs`, `unlisted.rs` | Adapted | |
| cli, `audit.rs`: a search while its record waits | The right behaviour changed | The search now runs meanwhile. The test holds five kinds of answer, the list of queries and the metrics to the record. The independent check agrees |
| search, `faults.rs`: stopped workers | A looser ratio, and stricter bounds | It wants 0.8 of the hedges' time, not half, since hedges now take 1.4 s and not 10. Both times now have a limit, and equal ones still fail |
| search, `faults.rs`: the slow link; `answers.rs`: relays | As strict | One turns routing off, to have something to share out. The other counts slices and not pings |
| alerts, `model.rs`, `spellings.rs`; cli, `access.rs`, `rolling.rs`; page, `health.test.js`; model, `imports.rs` | Stricter | More cases, every worker, the exact text, and four circles fewer |
| segment, `terms/tests.rs`, `sections.rs` | As strict | Sections are compared as they are stored. The hash of format 3 and the mean size's limit are unchanged |
| search, `routers.rs`, `rig.rs`; upkeep, `policy.rs`; indexer, `dispatch/service.rs` | Stricter, but for one thing | Both kinds of router, and partners. Search's other tests now build only wide routers |
| records, `splice.rs` | Gone with its code | |
| query, `errors.rs`, `ambiguity.rs` | The right behaviour changed | `median` and `eval` exist |
| model, `shapes/main.rs` | As strict | It leaves out what is sent to Azure, as it does for S3 |
| The others, up to c33e34b7 | Adapted | Of the tests inside `src`, only those in files named `tests.rs` were read, and the names of the rest compared |

## Two late changes

| Change | Verdict of a model that did not write it |
|---|---|
| `a_year_with_bursts_an_outage_and_a_backfill_stays_within_bounds` allows wide routers 100 lookups, where its first version guessed 60 and saw 80 | As strict as in 0.4.0, whose bound is 100. It also bounds the routers at 20. It shows no gain in the worst case, which young segments set |
| `remove_outer_source_that_is_behind` waits until the inner source has listed the line | Its demands are the same. Without the wait it sometimes tested a line that came and went between two listings, which the README names as a limit |
