# A backtest of many short values took a node and its workers past 2 GB

**Found by** a tester of access, a model.

**Showed.** 8 rules of 190,000 values, over one line: 831 MiB in the node, and three workers of about 700 MiB.

**Cause.** A worker is silent while it compiles such a job, so its slice is hedged. Each was reckoned at 12 times the job's size, as a sweep is, and took 21. A worker whose slice was called off also finished compiling, beside the next.

**Fix.** A large filter is reckoned at 24 times its size. A job of over half the workers' budget takes all of it. A worker with a large job is ended when its slice is called off.

**Wrong guess.** Planning fewer lookups did not help.

**Test.** `a_backtest_of_many_short_values_stays_under_two_gigabytes`.

**Cost.** A node runs the slices of such a job one at a time, and compiles it again after a hedge that lost. A slice between nodes has one more field.

**The test's own fault.** Under load it failed 3 runs of 10. A sample of each process showed a new worker with exactly the node's figures: between `vfork` and `exec` it shows the node's memory.
The test now leaves out a child that still has the node's command line. Its limit is unchanged, and the real peaks were 1,531 to 1,599 MiB.
