# On full cores, a hung node's files waited for the hang to end

**Found by** the promise check, as files that took 37 s "while a follower's reads of logs hung, with 7 of 8 cores busy" ([T](../promise-checks.md)). It had been put down to the machine.

**How it showed.** Three nodes of one core take 20 small files a second from a store that answers in 250 ms, so each always holds a lease. Alerts have a p99 of 4.2 s. When one follower's reads of logs hang for 40 s, it is 44.6 s.

**Cause.** A hung node still renews its leases. They were passed on only once the queue was empty, and only to a node with fewer leases than threads. A busy cluster has neither, and a node of one core needs only one lease to have no room.
So the files waited until the reads returned, or timed out after 60 s. The leases of a silent node needed such a free thread too, and otherwise waited 4.5 s to lapse.

**Fix.** A lease of new files is *stuck* once it is late, and has taken four times as long as those of its size have lately taken. It then goes ahead of the queue, to any node that has finished a lease which began later.
Those of a silent node go to any node that asks. The same run now has a p99 of 13.2 s, and with no fault no lease is passed on.
[The model of the peak](../alerts-at-the-peak.md) gains nothing when the leader's zone is lost: 11.6 s over four seeds, before and after. Its nodes have four threads, and are not full.

| Also considered | |
|---|---|
| Pass on every late lease ahead of the queue | A full cluster misses every deadline, and would do all its work twice |
| Stretch the deadline itself by what leases take | The deadline is six times a small lease's expected time, and 1.1 times a large one's on one core. So small ones would wait 15 s here, and large ones be done twice by chance |

**Tests.** `the_files_of_a_hung_node_go_to_the_others_though_none_is_ever_idle` and `a_full_cluster_that_misses_every_deadline_does_nothing_twice`.

**Cost.** A lease that is sound, but four times slower than its like, is indexed twice. A backfill's leases still wait for an idle node.
