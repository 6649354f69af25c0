# A pending Azure append blob that is made anew, longer and within the same second, loses its first lines with no gap

**Found by** a tester (a model).

**How it showed.** An append blob is shown as pending while it cannot be fetched. It is then made anew, longer, in the second in which it was first made. Its first lines are never indexed, and the hunt is complete. Breaks P111 and P130. Control: made anew in a later second, it is a gap.

**Cause**, as far as it was traced by reading the code of 0.5.0: indexer/src/pipeline/admit.rs:483, with discovery/pending.rs:335.

**It stands.** No fix has been tried.

**Test.** `known_issue_append_blob_made_anew_leaves_no_gap`, which is expected to fail.
