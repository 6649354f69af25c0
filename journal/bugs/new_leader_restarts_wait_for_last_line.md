# Each new leader began the wait for a last line anew

**Found by** a developer, a model.

**How it showed.** By reading the code. A last line with no line end waits until its file has stood still for 30 s. While leaders changed more often than that,
it was never indexed, and did not alert.

**Cause.** The watch is timed in the dispatcher's memory, as a file's date may come from any clock.

**Fix.** If the ledger already had that version, unfinished, before the dispatcher began, a third of the watch is enough, provided that the file's date agrees.

**Test.** `a_new_leader_does_not_begin_the_wait_for_a_last_line_anew` in `crates/indexer/src/pipeline/admit.rs`.

**Cost.** A lease has one more field. Where a file server's clock is behind, half a line can be judged after a pause of 10 s, if the leader changes within it.
