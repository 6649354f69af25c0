# A split took alerts from their destination

**Found by** a tester (a model).

**Showed.** A destination with `--source aws-other` was no longer sent the alerts of the files that had been split off.

**Cause.** A section's topics had only its source's own name.

**Fix.** They have all of `Source::names`, as those were when the alert was recorded.

**Test.** `a_destination_gets_the_alerts_of_a_source_that_was_split_off_its_own` in `alerts/tests/alerts/routing.rs`.
