# `domain(evil.com)` misses tcpdump's `evil.com.443`

**Found by** the tester of hunts (a model).

**How it showed.** A hunt or a sweep was empty and complete.

**Cause.** Any word after a dot is one more label.

**Tried and undone.** A last label of up to five digits was taken for a port, which found the line. But stored segments mark such a name as going on, so the index could no longer
be asked whether a name stands alone. It then offered the blocks of longer names, which two tests in `segment/tests/index/traps.rs` forbid. Both oracles have the present rule too.
A fix that keeps that pruning needs a new generation of segments.

**Test.** `known_issue_port_after_a_dot_hides_a_domain` in `cli/tests/end_to_end/pitfalls.rs`.

**Cost.** None yet.
