# An export doubled one instant when a version was missed

**Found by** the tester of open leads (a model).

**Showed.** The first and third versions shared only their edge.

**Cause.** No line of a text's last instant was evidence.

**Fix.** All the lines of that instant are, in their order at the start of the next version, if the text repeats no line and is a window: it has slid before, or both versions span the same time. Without that last condition, three tests of logs that say their last lines again missed alerts.

**Test.** `windows_that_share_only_one_instant_show_it_once` in `indexer/tests/histories/rewrites.rs`.
