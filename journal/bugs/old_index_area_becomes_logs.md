# An index that was moved out of a source became that source's logs

**Found by** a tester of the operator's tools, a model. After a move by the manual, readers saw the old audit log, it paged, and the old segments made every answer partial.

**Cause.** Only the present index area is left out of listings.

**Fix.** A node that finds `_audit` at another index's URL adds an exclusion for that area to each source that holds it, before it starts indexing. It shows in the source's settings.
A tester of the fixes then found that any `source set --exclude` dropped it, and that it missed a name with a backslash. Now a change keeps each exclusion of a folder that has a `catalog/head`.

**Left.** A source that is added over the old area after the move reads it, as it would any other cluster's index.

**Test.** `what_is_left_of_an_index_inside_a_source_is_not_taken_for_logs` in `cli/tests/operation/moving.rs`, and
`a_new_list_of_exclusions_keeps_those_that_hide_an_index_until_it_is_deleted` in `indexer/tests/indexing/sources.rs`.

**Test of what is left.** `known_issue_source_added_after_a_move_reads_the_old_index`, in the same file.
