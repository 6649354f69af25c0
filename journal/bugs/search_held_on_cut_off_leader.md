# A leader that was cut off held one search

**Showed.** Once, under load: one search of 101 on a leader without its peers took the whole 28 s of the fault.

**Cause.** Not found. Nothing on a search's path waits for a peer without a hedge: neither confirming, nor pins, nor fetching a large sweep's list.

**Tried.** The simulation now fails if a page takes over 15 s while only links between nodes are at fault, and no seed has. A run of real processes with
the same faults had searches of 27 s on such a leader, but its machine was so overloaded that those on every node were as slow, before and after.

**Test.** None fails, so there is none to mark.
