# One wrong reply lost alerts and counts

**Showed.** Two seconds of 404s replaced alerts by stand-ins, and counting skipped their matches for good.

**Cause.** One missing, short or spoilt read was `Damaged`, and cursors moved on.

**Fix.** Reads that may give something up look again every 2 s, and believe the loss after 45 s during which the catalog
could be confirmed (`alerts/src/losses.rs`). After eight objects in a row have been found lost, further ones are believed at
once: 400 lost batches would otherwise take five minutes to list.

**Test.** `a_batch_that_seems_lost_for_half_a_minute_is_delivered_listed_and_counted` and
`many_lost_batches_are_not_waited_for_one_by_one` in `alerts/tests/alerts/lies.rs`.
`counting_starts_afresh_if_its_windows_are_damaged` had to wait 45 s longer for the same outcome.

**Limits.** A true loss is reported 45 s later, and each node waits for itself. A store that lies during a true mass loss is
believed (`known_issue_brief_lie_is_believed_during_a_mass_loss`), as is one that lies for over 45 s
(`known_issue_batch_that_seems_lost_for_a_minute_is_not_delivered`).
