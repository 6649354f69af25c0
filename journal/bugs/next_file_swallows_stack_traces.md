# The next file of a name never alerted for a line of a stack trace

**Found by** a tester of the fixes, a model. Lost alerts.

**How it showed.** `app.log` was overwritten each day with new events whose matching line has no time in its text. Four days gave 5 alerts for 20 events.
Before e0cd377, a synchronised rotation raised them a day late.

**Cause.** A repeat is known by rule and text. A version is compared with its key's earlier files before its times are known, and that was taken back only if the times touched.

**Fix.** If reading shows that an earlier file has none of its times, it is read again, and only that file's matches within its own times count (`Descent::lies_apart_from`). This is decided for each
earlier file, so a correction is compared only with what it corrects.

**Wrong guess.** Dropping all of that file's matches doubled an export's rows: a file also has the matches of those that it rewrote.

**Test.** `a_line_of_a_stack_trace_alerts_again_in_the_next_file_of_its_name_and_not_in_a_correction` in `crates/indexer/tests/indexing/streams.rs`.

**Cost.** A file with matches that overwrites one with matches is read twice.

**Limit.** The first overwrite after an upgrade or a change of reading is still compared by text if the old file may be the same lines, dated otherwise, or its times are not known.
That stands for stack traces that 0.2.0 indexed and XML events that 698e884 did: `known_issue_first_overwrite_after_upgrade_swallows_stack_traces` in `upgrades.rs`.
Their matches may bear the file's date, so comparing by time would make a true rewrite page again. No other fix has been tried.
