# A node with a fast clock withdrew valid indicators

**Found by** a tester (a model).

**How it showed.** A feed that was added through a node whose clock was ahead lost the indicators that were valid until a time between the two clocks.

**Cause.** An update of a list took its time from the node's own clock.

**Fix.** It takes the store's, as the expiry of entries did already.

**Test.** Only the script `fast_node_withdraws_valid_indicators`. No test in this repository shows it yet.
