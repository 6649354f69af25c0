# The simulation's judge excused collected segments in every long episode

**How it showed.** On reading it: a first page could say "part of the index is gone" during any long episode, even one in which every node was heard.

**Cause.** The excuse stood for lapsed pins, but asked only how long the episode was. The manual allows it only on a node that the leader has not heard.

**Fix.** The gap is excused only on a node that was itself paused, cut off or unaware of a new leader for the pins' lease, in a search that began before it was heard again.
A lie of the store excuses only what concerns the objects that it denied: logs, segments, blobs or the catalog's.

**Guessed wrongly.** That no seed needs the excuse, since 700 passed without it. Of 5,000 from 9200000, seven failed with this gap. In six the node
had been paused for 22 to 33 s, with a lease of 20, which the manual allows. In 9202358 its every store request had stalled for the 22 s after a change of leader. That it
had not learnt of the new one is inferred from the trace, since the seeds deal other faults now.

**Test.** `a_missing_segment_needs_a_lie_about_segments_or_lapsed_pins_on_its_own_node` in `simulate/excuses.rs`.
