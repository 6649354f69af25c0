# One hunt made the audit log partial for good

**Found by** the tester of clients and answers (a model).

**Showed.** After a hunt for deeply encoded text, every audit report exited with 3.

**Cause.** The recorded query was past the limits of decoding, and no gap there can be dismissed.

**Fix.** Spoor's own records get no such gap. They encode nothing, and the query is found as it was typed.

**Test.** `a_hunt_for_deeply_encoded_text_leaves_no_gap_in_the_audit_log` in `cli/tests/end_to_end/answers.rs`.
