# After a long outage, each waiting rule goes through every batch

**Found by** a tester (a model), by reading.

**How it showed.** 100 rules with two alerts each, 8,000 batches apart, allocated 858 MiB to deliver them.

**Cause.** `Turn::gather` decoded every summary from the lane's place on.

**Fix.** It asks the spans, as a listing by rule does. A lane that is fewer than 64 batches behind reads none.

**Test.** `rules_that_have_waited_through_many_batches_do_not_each_go_through_them_all`.

**Cost.** A lane that is far behind reads one span for each 4,096 batches. The newest batches, up to that many, have no span yet and are still gone through.
