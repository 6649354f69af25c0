# A search on a node whose pins had lapsed was partial

**How it showed.** Of 5,000 simulation seeds from 9200000, seven said "part of the index is gone" of lines that could be read. In six the node
had been paused for 22 to 33 s, with a lease of 20. In 9202358 its every store request had stalled for the 22 s after a change of leader.

**Cause.** A search that met a collected segment started again only if it had sent nothing and could confirm a newer snapshot. Otherwise it
reported a gap, whose reason promises a rebuild that never comes.

**Fix.** It ends with an error instead, or is refused with 503 if it has not begun. So does one that cannot tell a collected segment from a lost one, because the head cannot be read.
The simulation's judge excuses no such gap. It allows the error only on a node that was itself paused, cut off or unaware of a new leader for the
lease, or while the store denied segments. A lie of the store excuses only what concerns the objects that it denied.

In seed 13201180 a cut link kept a node from its leader for 22 s, and in 13203477 the leader of two was cut off for 20 s. The judge had counted neither as being unheard. It does now, until the node follows another leader. Such a search ends with the error, as no pin can hold without a leader's knowing of it.

**Not chosen.** Going on from the last line on a newer snapshot. A file that was indexed or replaced between the two would be in the answer in part, or in two versions.

**Guessed wrongly.** That no seed needs an excuse, since 700 passed without one. Then, that the judge was wrong, because the manual allowed the gap.

**Tests.** `an_answer_whose_segments_are_collected_after_its_first_lines_fails_and_the_next_is_whole` in `search/tests/cluster/snapshots.rs`;
`lapsed_pins_excuse_a_failure_on_their_own_node_and_never_a_gap` in `simulate/excuses.rs`.
