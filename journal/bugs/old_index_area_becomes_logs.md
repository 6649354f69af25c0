# An index that was moved out of a source became that source's logs

**Found by** a tester of the operator's tools, a model. After a move by the manual, readers saw the old audit log, it paged, and the old segments made every answer partial.

**Cause.** Only the present index area is left out of listings.

**Fix.** A node that finds `_audit` at another index's URL adds an exclusion for that area to each source that holds it, before it starts indexing. It shows in the source's settings.
A tester of the fixes then found that any `source set --exclude` dropped it, and that it missed a name with a backslash. Now a change keeps each exclusion of a folder that has a `catalog/head`.

**Later.** A source that was added over the old area after the move still read it. The areas are now noted in the register `former-indexes`, and `source add` excludes
those that still have a `catalog/head`. A move that an earlier release made is not noted
(`known_issue_index_moved_by_an_earlier_release_is_taken_for_logs`): nothing records its old place, so listings would have to recognise an index. Replacing an exclusion `k.log/**` also failed if `k.log` was a file, because
"not a directory" counted as an outage. It now means that the object is missing.

**Tests.** `what_is_left_of_an_index_inside_a_source_is_not_taken_for_logs` and `a_source_that_is_added_after_a_move_leaves_the_old_index_out` in `cli/tests/operation/moving.rs`.
`a_new_list_of_exclusions_keeps_those_that_hide_an_index_until_it_is_deleted` and `an_exclusion_that_takes_a_file_for_a_folder_can_be_replaced` in `indexer/tests/indexing/sources.rs`.
