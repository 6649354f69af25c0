# A list of 20 million repeats took 87 s to read

**Found by** a tester, a model.

**Cause.** Each line takes about 4 µs, and repeats do not count against the limit on indicators.

**Fix.** Of up to 16 lines that repeat in a cycle, the first 128 rounds and the last are read. Repeats in no such order, or
that hold a quote, are still all read, since their neighbours give them their meaning. That takes one of the principal's own turns.

**Test.** `a_long_run_of_one_line_is_not_read_line_by_line`, `nor_are_lines_that_repeat_in_turn`.

**Cost.** Of such a run of rejected lines, only those are reported.

**Open.** `known_issue_repeats_in_no_cycle_are_all_read`. The answer is right, and no fix was tried.
