# Counting misses alerts past its memory budget (open)

**Showed.** With more groups than fit, an earlier match is forgotten and its threshold is not reached. Status, metrics and the log report it.

**Cause.** Windows live in the memory of one node.

**Not fixed.** It needs windows that spill to the store. See [counting keeps its inputs](../counting-keeps-its-inputs.md).

**Test.** `known_issue_counting_past_its_budget`, in `crates/alerts/tests/alerts/counting/cases.rs`.
