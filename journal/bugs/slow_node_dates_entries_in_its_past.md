# A node whose clock was behind dated a list's entries in its past

**Found by** a developer (a model), by reading.

**How it showed.** With a clock two days behind and `--expires 1d`, another node would remove the entries as soon as they were added.

**Cause.** An update took the earlier of the node's clock and the store's.

**Fix.** An update is dated by the store's clock. Expiry still takes the earlier of the two, so a clock that jumps ahead removes nothing.

**Test.** `a_node_whose_clock_is_behind_dates_entries_by_the_stores`.

**Cost.** None.
