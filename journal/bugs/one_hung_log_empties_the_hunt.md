# One hung log emptied a hunt

**Found by** a tester (a model).

**Showed.** Reads of one object hung, and the hunt showed none of the lines of 19 other files.

**Cause.** A worker gave nothing until its last read ended, and after 30 s its parent gave up the whole slice.

**Fix.** A worker that has not moved for 25 s gives up only the reads under way, and returns the rest. Its parent lets one other attempt end before it takes that, since the fault may be one node's.

Handing the hung pieces back to be tried alone was rejected, since it adds a second patience to every such answer.

**Test.** `a_log_whose_reads_hang_costs_only_its_own_lines` in `search/tests/cluster/faults.rs`.

**Cost.** A read that sends nothing for 25 to 30 s is now a gap.
