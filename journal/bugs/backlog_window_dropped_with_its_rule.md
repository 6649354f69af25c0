# A window in a backlog was dropped with its rule

**Found by** the developer of counting (a model), as a known issue.

**Showed.** With counting ten minutes behind, removing or narrowing `count < 3` lost a verdict that had been due for seven. So did disabling the rule or changing its condition. A window that was rebuilt, or copied for a new reader, waited its whole span again.

**Cause.** A window waited from when its match was read, and a shard passed a save as soon as it had read the last batch before it.

**Fix.** A match [waits from when it was recorded](../dating-matches.md). Before a shard passes a save, it judges what was due by then, under the indexing lag that the save noted. A finding reaches its reader as of when it fell due.

**Test.** In `counting/edits.rs`: `a_window_of_a_long_backlog_gets_its_verdict_though_its_rule_has_begun_afresh`, `a_backlog_gets_just_the_verdicts_that_were_due_by_each_save`, `a_reader_that_waits_gets_its_verdict_on_a_backlog_too`, `a_window_that_is_rebuilt_or_copied_waits_neither_longer_nor_less`. Against the opposite mistake: `a_window_that_a_waiting_file_held_at_a_save_is_not_judged_without_that_file`.

**Cost.** Each node reads the catalog's head every 10 s. While a rule that waits or sums is saved, one node commits about 12 kB every 30 s, and each save costs every shard a round.
