# A remembered hunt doubled lines once a segment was given up

**Found by** the tester of the catalog and rebuilds (a model).

**Showed.** A complete answer had lines twice during a large rebuild.

**Cause.** A lost segment keeps its ID, but not its list of replaced files.

**Fix.** Remembered lines of a lost segment do not count.

**Test.** `a_repeated_hunt_takes_no_lines_from_a_segment_that_has_been_given_up` in `search/tests/cluster/resident.rs`.
