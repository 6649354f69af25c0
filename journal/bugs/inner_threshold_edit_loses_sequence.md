# A new threshold emptied the sequence that read it

**Found by** the tester of rules and alerts (a model).

**Showed.** Six failures, a threshold lowered from 5 to 4, and a success raised nothing.

**Cause.** A reader's shape took in its input's bounds and span, so it started afresh, while the input kept its matches as passed on.

**Fix.** A rule's life goes on for as long as it and its inputs match, count and group the same. See [counting through
saves](../counting-through-saves.md).

**Test.** `a_sequence_goes_on_when_the_threshold_that_it_reads_changes`.
