# A node with a fast clock hunted back from its own future

**Found by** a tester (a model).

**How it showed.** A list that was changed through a node whose clock was ahead dated its new entries in the future, and their hunt counted back from there.

**Cause.** An update of a list took its time from the node's own clock.

**Fix.** It takes the store's, as the expiry of entries did already.

**Test.** Only the script `fast_node_hunts_back_from_its_future`. No test in this repository shows it yet.
