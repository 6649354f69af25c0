# A line that is cut out of a large local log before its first reading leaves no gap if the log grows back

**Found by** a tester (a model).

**How it showed.** A local log of 70 MB is there when its source is added, and is shown as pending. The node crashes, a line is cut out of the log in place, and the log grows back. The line is never indexed, and the hunt is complete. Breaks P111 and P130, which make an exception of it. Control: a log of 2 MB gives a gap.

**Cause**, as far as it was traced by reading the code of 0.5.0: indexer/src/pipeline/local/whereabouts.rs:126, with discovery/reconcile/first_looks.rs:31,34.

**It stands.** No fix has been tried.

**Test.** `known_issue_line_cut_from_large_waiting_log_leaves_no_gap`, which is expected to fail.
