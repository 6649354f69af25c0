# An uploaded list was garbled in silence

**Found by** a tester (a model).

**Showed.** `josé` in Windows-1252 was missed.

**Cause.** Only the command line decoded it.

**Fix.** The node decodes the file, and the reply names the encoding and warns of a guess. [The design](../lists-read-as-what-they-are.md) has the rule.

**Test.** `the_node_decodes_a_file_once_and_says_how` in `lists/tests/stored_lists/formats.rs`.
