# `--overwrites replace` erased lines that were overwritten before it was set

**Found by** the tester of the operator's tools (a model).

**Showed.** One appended line removed three earlier generations.

**Cause.** Every listed entry of the name was dismissed.

**Fix.** Only the version that is being replaced is. One test demanded the erasure, and now demands the lines.

**Test.** `replacing_spares_the_lines_that_were_overwritten_before_it_was_set` in `indexer/tests/histories/rewrites.rs`.
