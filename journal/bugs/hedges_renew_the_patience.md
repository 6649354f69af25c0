# Hedges kept a stalled search from ever being given up

**Showed.** With every read of a log file hanging, a hunt with one hit was partial after 69 s, not 30. Under load such hunts took up to 320 s and held
every turn, so others were refused.

**Cause.** Any attempt's progress renewed its slice's patience. Each hedge read the index again before it hung too, and one that only queued counted as well.

**Fix.** Only the attempt that has read the most, of those still heard, renews it. While another is catching up the patience stands still, and one that has
not begun changes nothing. So the replacement of a dead node's attempt still gets all the time that it needs.

**Test.** `hedges_that_only_repeat_the_first_reads_do_not_renew_the_patience` in `search/tests/cluster/faults.rs`.
