# A new rule paged for a growing log's old lines

**How it showed.** Appending one line paged for fifty old ones.

**Cause.** Each version was judged whole.

**Fix.** Rules run only past the [mark](../streams.md).

**Test.** `a_new_rule_does_not_page_for_the_old_lines_of_a_log_that_grows_or_is_rotated` in
`crates/indexer/tests/indexing/streams.rs`.
