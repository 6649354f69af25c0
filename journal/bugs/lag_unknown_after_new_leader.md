# A new source's lag was not known for a second (open)

**Found by** the [promise check](../promise-checks.md#after-the-testers-finds-at-d022c6e), run by a model.

**Showed.** Once, just after a change of leader, a node gave a `null` lag for a source that was 3 s old. It gave one before and after.

**Cause.** Probably `Known::hear` in `indexer/src/lag.rs`: a first report with no ages drops the bound that the source's age gave. That was not confirmed on real processes.

**Stands.** No fix has been tried.

**Test.** `known_issue_lag_of_new_source_is_lost_with_an_empty_report` in that file shows the probable cause.
