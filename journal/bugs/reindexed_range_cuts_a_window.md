# Reindexing a time range gave false `lt` alerts at its edge

**Found by** the developer of [the fix for whole orders](reindexing_gave_false_lt_alerts.md), a model.

**Cause.** A rule that is newer than the files sees only those that are indexed again. A window that reached beyond the order's times was judged on part of its lines.

**Fix.** The indexer marks the matches of lines that it had indexed before, and the catalog remembers a source's last 64 orders with the alert batches of their time. A historical window with a marked match is judged once the orders cover it. After a day it is counted in `not_judged`.

**Not chosen.** Doubting every historical match that comes while an order runs. That needs no mark, but withholds the verdicts of a backfill that runs beside it.

**Test.** `a_window_that_a_reindexed_range_cuts_waits_for_an_order_for_the_rest`, and `reindexing_some_times_judges_no_window_on_part_of_its_lines` with a real indexer. They replace a test whose second file was new, as a backfill's is, and not indexed again.

**Cost.** A window beyond the ordered times gets no verdict even if no other file has lines there. While it waits, counting commits twice a minute.

**Open.** A rule that is saved during a backfill lacks the files that were read before: `known_issue_rule_saved_during_a_backfill_cuts_a_window`. So does one that is saved during an order, or that reads two sources of which one is indexed again (`known_issue_reindexing_one_of_two_sources_cuts_a_window`). Telling that needs the times of the files that are older than each rule, and the ledger is in order of key.
Waiting for an order on every source that the rule reads would withhold true alerts, since a rule without `sources` reads them all, and most hold none of its lines.

**Since then** this fix was replaced, and what was open ended: [counting never forgets](../counting-never-forgets.md).
