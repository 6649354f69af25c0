# A leader whose reads hung was never replaced

**Showed.** It renewed the head, while commits that needed a row of the ledger waited on it.

**Cause.** It reported trouble only around writes.

**Fix.** Its check of the store also reads a byte of the ledger. If that fails while its writes go through and there is another member, it resigns, and is the last to stand again.

**Test.** `a_leader_that_can_write_but_not_read_is_replaced` in `catalog/tests/catalog/half_broken.rs`.

**Rejected.** Timing each commit's reads: cached rows would hide the fault, and a slow store would depose sound leaders.
