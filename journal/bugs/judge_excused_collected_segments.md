# The simulation's judge excused collected segments in every long episode

**How it showed.** On reading it: a first page could say "part of the index is gone" during any long episode, even one in which every node was heard.

**Cause.** The excuse stood for lapsed pins, but asked only how long the episode was. The manual allows it only on a node that the leader has not heard.

**Fix.** The excuse is removed: only the store's lies explain that gap. 700 seeds from 9300000 pass without it.
If a seed ever needs it, it must be tied to the node that was unheard.
