# A container's split line met no rule

Found by a tester (a model).

**How it showed.** An event of over 16 KiB in a CRI log was two records. A rule on two of its fields did not alert, and a hunt for an address at the cut was a complete all-clear.

**Cause.** Nothing read the runtime's mark.

**Fix.** Framing joins the pieces of each stream. [The seventh edition](../seventh-edition.md#joining-pieces) says how. A rule that has alerted for a piece under 0.5.0 does not alert again for the whole line.

**Test.** `crates/records/tests/reading/pieces.rs` mixes both streams at random, for both runtimes, at every size of block and every cut of a growing log.

**Cost.** A block with pieces is copied once in memory when it is read. Every line costs one more look at its start, which was not measured. A line whose last piece is missing is now a gap.
