# One caller can fill all saved searches, or all places for followers of the alerts

**Found by** a tester (a model), by reading.

**How it showed.** After 2,000 saved searches of one analyst, or a quarter of the descriptors in one reader's feeds, everyone else was refused.

**Cause.** Both limits were only for the whole.

**Fix.** One caller may have three quarters of each, as with searches' turns.

**Test.** `one_user_leaves_room_for_the_others` in `node/src/saved_searches.rs`, and `feeds_take_a_quarter_of_a_nodes_descriptors_and_more_are_refused` in `cli/tests/operation/feeds.rs`.
