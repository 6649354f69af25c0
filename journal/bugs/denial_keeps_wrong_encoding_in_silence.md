# If an object is denied while it is indexed again with a new encoding, it keeps its garbled text, and nothing says so

**Found by** a tester (a model).

**How it showed.** A source was added with the wrong `--encoding`. The operator corrects it and indexes again, while its object is denied for a moment. The index's garbled copy is then taken for the new reading: the file is not counted as kept, nor fetched once it can be, and hunts for its text are complete and empty with no warning (P22, P30, P3). In the control the object is never denied.

**Cause**, as far as it was traced by reading the code of 0.5.0: indexer/src/pipeline/prepare/from_copy.rs:142 (readable.rs can_be_read takes a denial for "cannot be read"), and use_copy then marks the copy, which the old encoding decoded, as read with the new settings.

**It stands.** No fix has been tried.

**Test.** `known_issue_denial_keeps_wrong_encoding_in_silence`, which is expected to fail.
