# A node spliced two histories after a rollback

**Showed.** In a rolling restart, a node that had not had its turn became ready again once the new history was longer, and gave complete answers that lacked lines.

**Cause.** Heads were compared by a counter.

**Fix.** Heads carry their leaders' terms, which show a fork however long either side has grown. The leader also refuses commits from another history. See [histories](../histories.md).

**Test.** `a_node_never_takes_a_longer_history_for_its_own_after_a_rollback` and `a_cluster_carries_on_once_its_own_head_is_back` in `catalog/tests/catalog/histories.rs`.
