# A table in Windows-1252 stored its rows twice

**Found by** a tester (a model).

**Showed.** `lookup` gave a second, garbled cell.

**Cause.** The command line sent two readings, as it does for a sweep.

**Fix.** It sends the bytes, and the node reads them once. [The design](../lists-read-as-what-they-are.md) has the rule.

**Test.** `the_node_decodes_a_file_once_and_says_how` in `lists/tests/stored_lists/formats.rs`.
