# A muted burst never reached its correlation

**Found by** a tester (a model).

**Showed.** A burst that had alerted under one reading was not counted under another, so the correlation missed its alert.

**Cause.** A joint group's finding was dropped when any spelling's finding muted it, though only one of the same reading tells the correlation the same.

**Fix.** It is dropped only for one of the same reading, and otherwise passed on without an alert. That holds for findings of one round. A burst of an earlier round still mutes a joint group before it finds anything.

**Test.** `a_burst_that_another_reading_has_muted_still_reaches_a_correlation` in `alerts/tests/alerts/counting/readings.rs`.
