# A sweep dropped a chosen cell that starts like a comment

**Found by** the tester of clients (a model).

**Showed.** `--column share` exited with 1, though the logs held the listed `//fileserver9/loot`.

**Cause.** A comment's chosen cells became doubts, but not the one with the comment's mark. A list of one column has no table to ask.

**Fix.** Such a cell is a doubt, so it is named, with exit 3, if a line holds it. It is no entry, since it may be a comment. The cost is that real comments in a chosen first column are searched for too.

**Test.** `a_chosen_cell_that_reads_as_a_comment_is_searched_for` in `query/tests/query/columns.rs`.
