# A longer retention of an outer source hid the inner one's older lines

**Showed.** Of two nested sources that 0.2.0 let in, the outer one's retention was made longer. A search of both then lacked the lines
that had expired only in the outer one, and was complete.

**Cause.** The inner source answered only before the outer one's bound. The bound moved back, but what had expired stayed so.

**Fix.** For each stretch of time between their bounds and [floors](longer_retention_brings_lines_back.md), the source that has lost
less answers for the shared files, and the other leaves them out by key. Giving the whole stretch to the inner one would have hidden
the outer one's other files, and giving it to both would have doubled the files that landed since.

**Cost.** The index cannot count by key. A count or sweep of addresses that covers both sources and reaches into such a stretch reads its blocks.

**Test.** `a_longer_retention_of_the_outer_source_hides_and_doubles_no_line_of_the_inner_one` in `cli/tests/operation/overlap.rs`.
