# A duty stayed on a broken node, because the other had failed at it once

**Found by** the simulation: `simulate --seed 7100466` at b146223f.

**How it showed.** New files waited over two minutes while one of two nodes could not list.

**Cause.** A request that an earlier fault had left hanging made the sound node decline the source. The broken node took it, and declined it too. Between equals the hash decides, and it chose the broken one.
Only a duty's holder can show that it works, so the other's decline stood for its five minutes. Delivery and counting had the same hole.

**Fix.** A node that has not failed at a duty for 30 s goes before one that is failing at it now, as one whose loop had recovered did already. It still goes after a node that has not failed.
The rest doubles with each turn that fails. Giving the tie to the oldest failure would have needed a new field in heartbeats, and would move a duty that fails everywhere without end.

**Test.** `a_duty_that_failed_once_on_one_node_does_not_stay_where_it_keeps_failing`, and for the opposite mistake `a_duty_that_fails_on_every_node_moves_ever_more_seldom`, in `catalog/tests/catalog/half_broken.rs`.

**Cost.** A duty that fails everywhere goes to each of its nodes up to three more times in its first minutes.
