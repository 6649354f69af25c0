# A truncation that lost a line doubled the whole log after an upgrade or a new zone

**Found by** a tester of the operator's tools, a model.

**How it showed.** Under `--copy always`, `copytruncate`'s copy lacked the last indexed line. If an earlier release had indexed the log, or `--timezone` had been set since, the old log stayed whole beside `app.log.1`.

**Cause.** The shorter copy was known only by an equal first time, and only among entries with a mark.

**Fix.** Old lines at other times show it too. From an earlier release's log that is in no file any more, a rotated file of the same first time [takes the lines that it has](../overwrites.md).

**Test.** `a_truncation_that_loses_a_line_doubles_none_after_an_upgrade_or_a_new_zone` in `crates/indexer/tests/indexing/upgrades.rs`.

**Limit.** Entries of 0.1.0 and 0.2.0 note neither stated times nor copies, so theirs still stays whole (`known_issue_truncation_doubles_a_log_of_0_2_0`).

**Open.** An earlier release's file without a copy, corrected after a new zone was set, pages again and leaves a gap (`known_issue_correction_under_a_new_zone_pages_across_an_upgrade`).
Nothing is known of its lines, and its times are other ones, so it looks just like the next log. Comparing its matches by text anyway would swallow the next log's stack traces. No other fix has been tried.
