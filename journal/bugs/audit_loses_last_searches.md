# A kill lost the records of the last searches

**How it showed.** A search that was answered up to five seconds before a node was killed was in no audit log. A sweep's record also named only its
first 1,000 indicators.

**Cause.** Records were uploaded on a timer.

**Fix.** The search waits until its record is stored. See [audit-order](../audit-order.md).

**Test.** `crates/cli/tests/operation/audit.rs`, `reads_that_were_answered_are_recorded_whole_though_the_node_is_killed`.
