# A rewrite with uneven times is taken for another file

**Found by** the [promise check](../promise-checks.md#after-the-testers-finds-at-d022c6e), run by a model.

**Showed.** Seven rewritten files kept their old versions. Without a copy that is a gap until it is dismissed, and some counts and sweeps had both versions. No line was lost.

**Cause.** Since [a late line hid earlier logs](late_line_hides_earlier_logs.md), `rewrites` in `pipeline/lineage.rs` compares the middles of two trimmed time ranges. That stands for "most of the
times lie among the old" only if they are spread evenly. In four of the seven files most did. In three the old times lay at the new range's edge.

**Fix.** Sampled times and records are counted: see [the old lines that a version has](../overwrites.md).

**Test.** `a_rewrite_with_uneven_times_replaces_its_log` in `indexer/tests/indexing/overwrites.rs`.
