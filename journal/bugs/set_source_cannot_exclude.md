# `--exclude` was refused on a set's source

**Found by** the tester of readers and connectors (a model).

**Showed.** `source set aws-other --exclude` advised to remove a source. Also, a web ACL named `Config` in a region of twelve letters stopped `source add` half way.

**Cause.** The new list replaced the globs that keep the kinds apart. The glob for an organisation's account fitted any twelve characters.

**Fix.** Those globs are put back, as a former index's are. An account must start with a digit.

**Test.** In `cli/tests/end_to_end/organisation.rs`: `a_kind_that_is_split_off_keeps_all_that_its_parent_had` and `a_deleted_file_without_a_copy_is_a_gap_of_the_kind_that_is_split_off`.
