# The default for search memory missed most cgroups

**Found by** a tester (a model), in the code.

**How it showed.** Under cgroup v1 or systemd's `MemoryMax`, the budget came from the whole machine's memory. It was not run under such a limit.

**Cause.** Only `/sys/fs/cgroup/memory.max` was read.

**Fix.** The lowest limit holds, of the groups in `/proc/self/cgroup` and those above them.

**Test.** `the_lowest_limit_of_a_cgroup_and_those_above_it_holds_in_both_versions`, on files.

**Cost.** Such nodes get a smaller budget. Hierarchies mounted outside `/sys/fs/cgroup` are not seen.
