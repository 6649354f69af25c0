# Alerts took 9.7 s in one simulated run of thirty

**Found by** CI, in `alerts_take_about_eight_seconds_when_any_node_has_a_slow_link`.

**How it showed.** The same program gave 5.9 s in most runs, and 9.7 s in one, against a limit of 9.6. The slow run could not be repeated.

**Cause of the chance.** The seed fixed neither the order of hash maps, nor that of `select!`, nor when blocking work ran. The landing tests now use the simulation's runtime and its `getrandom`.
Three runs of one seed then gave the same figures to the millisecond.

**Cause of the wait.** Of 60 seeds with a slow link on the delivering node, three took over 8 s, all in the same way. The slow node held a large file, and handed it back.
Its successor asked for partners, and was given that very node: it had nothing left to do, and the leader's member list tells of a slow link only with its next heartbeat. It refused, so the holder indexed two stripes.

**Fix.** A node that hands a lease back gets no lease and no stripe until it asks for work again.

| p99, s | Seed 47 | Seed 48 | Seed 53 |
|---|--:|--:|--:|
| Before | 8.5 | 10.3 | 8.7 |
| After | 6.1 | 9.0 | 5.8 |

The later runs also had other changes of the indexer. Seeds 0, 14 and 18, which never met this, moved by about 0.1 s.

**What is left.** In seed 48 the slow node had only its commit left when it dropped the job, so the whole file was indexed again.

**Test.** `a_node_that_hands_a_file_back_gets_neither_that_nor_a_stripe_of_it_until_it_asks_again`.
