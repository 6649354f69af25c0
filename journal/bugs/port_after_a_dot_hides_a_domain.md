# `domain(evil.com)` misses tcpdump's `evil.com.443`

**Found by** the tester of hunts (a model).

**How it showed.** A hunt or a sweep was empty and complete.

**Cause.** Any word after a dot is one more label.

**Tried and undone.** A last label of up to five digits was taken for a port, which found the line. But stored segments mark such a name as going on, so the index could no longer
be asked whether a name stands alone. It then offered the blocks of longer names, which two tests in `segment/tests/index/traps.rs` forbid. Both oracles have the present rule too.
We took it that only a new generation of segments could keep that pruning.

**Fix.** A last label of digits after one with a letter is a port, in blocks of the fifth edition. The index marks such a name as standing alone.
Older blocks keep their answer, a search is partial where that differs, and the upgrade indexes their files again. Both oracles have the new rule.

**Test.** `a_port_after_a_dot_hides_no_domain`, `a_last_label_of_digits_is_a_port`, `a_name_before_a_port_is_told_from_longer_names` and `a_name_whose_port_an_old_reading_took_for_a_label_is_a_gap`.

**Cost.** The upgrade indexes every file with text like `TLSv1.2` again, and meanwhile each `domain()` takes a second look. Not measured.
