# An index that was moved out of a source became that source's logs

**Found by** a tester of the operator's tools, a model. After a move by the manual, readers saw the old audit log, it paged, and the old segments made every answer partial.

**Cause.** Only the present index area is left out of listings.

**Fix.** A node that finds `_audit` at another index's URL adds an exclusion for that area to each source that holds it, before it starts indexing. It shows in the source's settings, and can be removed.

**Left.** A source that is added over the old area after the move reads it, as it would any other cluster's index.

**Test.** `what_is_left_of_an_index_inside_a_source_is_not_taken_for_logs` in `cli/tests/operation/moving.rs`.
