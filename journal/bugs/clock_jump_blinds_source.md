# A clock that jumped blinded a source

**Showed.** Ten seconds with the node and the store a year ahead moved the retention bound into the future.

**Cause.** One reading of two clocks decided, and they may be the same clock.

**Fix.** Retention has a clock of its own, in a register, that advances with running time. It follows a step once that has
lasted a 24th of its size, or a day. A lie of 30 s can so gain 12 minutes at most.

**Test.** `a_clock_that_jumps_for_a_moment_gives_up_nothing_and_one_that_stays_is_followed` in `upkeep/tests/retention.rs`.

**Note.** A fixed day for every step would keep retention 24 days behind on a machine that runs an hour a day. With no
register yet, the clock starts from the last commit of a file, so a clock that is wrong just when the first retention is set
is still believed (`known_issue_clock_that_is_wrong_at_the_first_retention_is_believed`).
