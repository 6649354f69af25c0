# A new source's lag was not known for a second

**Found by** the [promise check](../promise-checks.md#after-the-testers-finds-at-d022c6e), run by a model.

**Showed.** Once, just after a change of leader, a node gave a `null` lag for a source that was 3 s old. It gave one before and after.

**Cause.** A node bounds an unlisted source's lag by its age, but did so only until the first report. A new leader's first report has no ages. That is from reading the code, and was
not confirmed on real processes.

**Fix.** The node's own knowledge of the source's age holds until a report has ages (`Known::health` in `indexer/src/lag.rs`).

**Wrong guess.** The first test wanted the old leader's bound kept. A leader that was replaced may not have known of the source, so that bound can be too low.

**Test.** `a_report_without_ages_leaves_a_new_source_the_lag_that_its_age_gives` in that file.
