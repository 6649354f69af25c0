# A file was hidden by another node's later one of its name

**Found by** the tester of clusters (a model).

**How it showed.** Where nodes see different folders under one path, answers were complete without the earlier file's lines.

**Cause.** The ledger has one present file for each key, and uniting the nodes' listings dropped the other.

**Fix.** The other counts as replaced, and is a gap unless [the lines that were seen of it](../fate-of-waiting-files.md) are in a text that is read. So a mirror that lags is none.

**Left.** It is not read until it is touched or renamed. That would take an entry for each node's file, or reading the two in turn, which marks lines as gone that are not. Neither was built.

**Test.** `a_file_that_another_node_s_namesake_hides_is_a_gap_unless_its_lines_are_read`.

**Cost.** Each version of a mirror that lags is compared with the one that is read.
