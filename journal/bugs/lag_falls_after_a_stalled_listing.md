# A growing log's lag fell just after a store outage

**Found by** a tester of the core, a model, once in a recorded history. It was not reproduced with real nodes, so the cause is from the code.

**How it showed.** The lag fell from 5.1 to 1.2 s while a line that had landed before the outage was still not indexed.

**Cause.** A listing waited out the outage for the ledger, so its version lacked the lines of that time. Once that version was committed,
the next one counted from when it had been queued, or at most from when the first had.

**Fix.** It keeps its own age, limited by when the version before it was *seen* (`discovery/pending.rs`).

**Test.** `lines_that_landed_while_a_listing_waited_for_the_ledger_keep_their_age`, in that file.

**Cost.** The lag of a log that grows while it is indexed can read higher, by up to the time between two listings.
