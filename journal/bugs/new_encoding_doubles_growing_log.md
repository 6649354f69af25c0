# A new encoding doubled a growing log

**Found by** the tester of changing files (a model).

**Showed.** Its lines that are not ASCII were shown twice, and paged again.

**Cause.** Marks and hashes are of the decoded text.

**Fix.** Under another reading, a text is also known by its stored bytes, and a saved record that was not decoded is decoded before it is compared. The catalog lets such a text become shorter. A rewrite that meets a change from one named encoding to another still doubles.

**Test.** `another_encoding_changes_no_lines_identity` in `indexer/tests/histories/rewrites.rs`.
