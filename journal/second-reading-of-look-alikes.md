# A second reading of changed tests and look-alikes

The changes from b146223f to 71061b1a, and the mends of the promise check, were read by a model that wrote none of it; nothing was run.

| Test | Verdict | Reason |
|---|---|---|
| Lab judge: `may_be_lost_unread` | Looser: saved lines may be missing | A file of `kept` that was seen saved, uploaded again with the same bytes and then overwritten counts as lost unread (`uploads.len() > 1`). The load makes such files. `excuses` then lets an answer lack all its lines under a gap. Mend: for an overwritten file, demand `known_saved.is_infinite()` |
| Lab judge: `has_lasting_cause` | Looser: a gap of another cause may last | One such file excuses the source's final gaps whatever their reason, and a gap excuses the lines in it. Nor is the end of the failed files' gap checked, as `kept` records no `DamageLanded`. Mend: allow only "could not be indexed", and record the landings |
| Lab judge: `without_overwritten_unread` | Looser, by one failed row a file | The new behaviour needs that, and the present file must still be listed. It shares the fault of `may_be_lost_unread`, so a false gap for a saved file passes. None of the three changes has a case in the judge's own tests |
| Simulation: `History::lost_under` | As strict on lines; looser on the count of failed files | It excuses the same lines. But it counts every unsaved upload of an overwritten file, also those that only grew, and counts again a file that `may_be_lost`. A file that is failed twice passes. Mend: count distinct names. `world.rs` is unchanged |
| Promise check: stand-ins | Stricter | A stand-in no longer counts as a delivery, and needs a cause |
| J5 | Looser, within bounds | A gap may count one more file, only in `aged`, only if it is later listed as failed, and only until then. Count and width are checked. The longer retention need not precede the overwrite. Two of its four tamperings were not tried on this form |
| J6 | Looser in width, as P10 and P29 allow | It needs a failed row with the size of a cut upload, and keeps the 26 hours |
| J8 | As strict in the old plans; loose in the new one | Any exit 3 that overlaps the fault passes, whatever the backup lacks. Mend: demand that it names only alerts. The plan's restore is not judged, and the mend has not run |
| `known_issue_early_line_feed_joins_lines`, deleted | Looser: its input has no test | It had CR before the first LF. The pair test and the progress bar's have LF first, so neither contradicts it. Restore it, or build the pair from its input |
| `known_issue_rewrite_of_a_single_parquet_file_doubles_its_rows` | Looser: easier input | The pieces now land together. The old input still doubles and has no test. It is not shown to be a look-alike: once the last piece lands, the files are those of a split that Spoor recognises. Restore it |
| `known_issue_a_waiting_object_that_is_deleted_and_replaced_is_a_gap` (not listed) | Looser: easier input | It replaced plain text by longer text. Its successor uses shorter text, which size alone tells. The test of longer ones starts from gzip and waits for a sample. Add the old input |
| `known_issue_a_waiting_log_that_log4j_drops_is_a_gap` (not listed) | Looser: any number of gaps | It demanded exactly one |
| `a_waiting_version_is_not_lost_if_...`, `of_two_uploads_in_one_second_...` | Looser: not the default setting | The assertions are the same, but these races are now tried only under `replace` |
| `erasing_the_lines_before_the_last_...` | Looser: no bucket | A bucket now doubles that line. A true pair in `lookalikes.rs` demands it, on the side that loses nothing |
| `a_backup_stays_a_copy_...` | Slightly looser: two cases went | It adds orders and names, but drops the log trimmed at its start, and the 60 s rest before the backup changes |
| `a_title_of_any_words_dates_no_entry` | Slightly looser | The entry's time is checked as before. Two titles' guessed times may have any value |
| `known_issue_date_in_prose_beats_the_first_cell` | As strict | It is listed as replaced, but has its old body and is still ignored |
| `a_waiting_file_that_is_rewritten_...`, `the_inner_source_of_...`, `the_oldest_texts_make_room` | As strict | They demanded or allowed a silent loss. Their successors demand the text or an exact gap |
| `misdated_object_pages`, `any_field_at_any_depth_...`, `an_unreadable_alert_...`, `seeds_that_once_failed`, `without_the_audit_log_...`, `saves.rs`, the alerts' fixture, renamed known issues | As strict | No assertion or seed is lost. The input that left `any_field_...` is checked elsewhere |
| Not listed: `slow_uploads.rs`, `confined.rs`, `ocsf.rs`, `relatives.rs`, `lengthened.rs`, `misreadings.rs`, `mounts.rs`, `whereabouts.rs`, the backup's helpers | As strict | The first stops its node earlier, which removes a race from the setup. The old inputs of known issues are now in tests that must pass |
| K47 | Not a look-alike in a folder | It compares two equal strings, and lands them with no real file. One rename keeps the inode and the date; a next log has its own. That Spoor forgets these with the source is a choice. It would hold for a bucket or `copytruncate`, which it does not play |
| `lookalikes.rs`: correction, lasting copy, ring, fewer than two times, dead transfer, pause, deletion, trimmed log, mirror | Look-alikes | Equal names, bytes and order of writes, and both histories can leave the same metadata. Only names and bytes are compared. The mirror must keep no dates; ring and pause ignore whether a writer has the file open |
| `lookalikes.rs`: sliding export, Parquet, hole, second archived log | Look-alikes in a narrower case | In turn: only if no versions are kept; only without a table's log; only for written zeros, as no sparse file is tried; only if the error log has its lines a minute before the main log |
| `lookalikes.rs`: backup first seen beside its log | A look-alike in a bucket; not shown in a folder | The backup lands after the log was read, with a later date. That of `sed -i.bak` is there at the first look, and older |
| A line that lands again after its source is added again | Look-alikes | One input has two meanings. As in K47, no real file is used |
| K63, UTF-16, a list in Security Lake, two words and a date | Look-alikes | Each asserts equal bytes. The lake's holds only for the forms that come out equal. The date is taken as sure, which is the unsafe side under a retention |
| CR after an LF; an open cell | Look-alikes only while the file is unfinished | One text is a prefix of the other. The finished quoted file is never read with default settings |
| K45, shipper's label, nginx's clients, host before client, banner, duration, old date, `1,500` | Look-alikes by argument | Each gives one input two plausible meanings and checks Spoor's choice. None builds two histories |
| K62 | Not a look-alike as shown | The pairs differ in their bytes. Spoor cannot know what `cost_centre` and `actor` mean, but Apache's codes AH01071 and AH01618 do tell that pair apart |
| OTLP batch | Not a look-alike | The names differ. It rightly stays a known issue |

## Since

The three deleted inputs are tests again. The lab's judge allows an overwritten file only a gap for failed files, which excuses none of its lines if its last version was saved. The test of log4j demands exactly one gap again, and the two races run under the default setting too. The other verdicts stand.

## The mends, read again

Another model, which wrote none of them, read a9f384cc's judge and the simulation's `world.rs` against 51c1bb43.

| Change | Verdict | Reason |
|---|---|---|
| `may_lack_lines` | Stricter than before it, and as strict on lines as 51c1bb43 | It excuses only a file that was never seen saved, whose lines were never owed. That rests on the load: a file of `kept` never grows, so it has one version |
| `has_lasting_cause` | Looser than 51c1bb43, as the manual demands | Only the gap for failed files may last. The checker now records the landings in `kept`, so that gap must end 26 hours after the source's last, or a day later for an upload in parts |
| `may_be_lost_unread`, `without_overwritten_unread` | Still looser, by a gap and one failed row | Only for a saved file that was uploaded again and then overwritten. No client can tell whether the second upload was read. The gap is plainly false if both uploads had one ETag, but the history has no ETags |
| `world.rs`: `has_own_logs` | As strict | Only the new chores set it, and they have their own judge |
| `world.rs`: `checks_uploads` | As strict | Real nodes have that setting. No check changed |
| `world.rs`: stand-ins | As strict | A stand-in now has its alert's ID, and would otherwise pass for its delivery |

Four cases in `judge/tests.rs` now hold the first three rows, from `an_overwrite_excuses_a_gap_only_for_an_unread_upload_and_never_a_saved_line` on.
The simulation's `History::lost_under` is unchanged, and still loose on the count of failed files.

With the landings recorded, 19 of 20 runs of `the_promises_hold_under_faults` at 3192c837 passed. The other showed [a bug in another source](bugs/equal_uploads_deleted_unread_fail_twice.md).
