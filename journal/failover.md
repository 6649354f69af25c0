# Who replaces the leader, and when

## The problem

The head's compare-and-swap makes any takeover safe, so the election is only about liveness: under 5 s when
the leader is dead, paused or cut off, with no duel, no stampede of 1,000 nodes, and no takeover because one
follower is cut off or the store is slow. A node that hears nothing cannot tell which side is broken.

## Options

Only the last was built; the others fail by argument.

| Rule | Fails when |
|---|---|
| A lease with an expiry time in the head | a clock is wrong |
| Take over when heartbeats go unanswered | one follower is cut off; two such nodes duel |
| Ask the peers first, and need a majority | most nodes are destroyed, which must be survivable |
| Take over when the head stands still | the leader reaches the store but not its peers |
| **The head stands still, or more nodes lack the leader than it says it hears** | |

Support rises strictly with each takeover of the second kind, so two sides of a partition cannot take
turns. The price is one PUT a second from an idle leader that knows of other nodes.

## Measured

Simulated time, S3's latency with 1% errors, the old leader committing 23 times a second. From the fault to
a follower's next commit, in seconds; `catalog-bench takeover`.

| Leader | 5 nodes, 200 trials: p50 / max | 1,000 nodes, 10 trials: p50 / max | Nodes that tried, of 1,000 |
|---|---|---|---|
| Dead | 3.0 / 3.4 | 2.9 / 3.3 | 1.1 |
| Dead, with the first fifth of its successors | 3.2 / 3.6 | 3.7 / 3.8 | 6.8 |
| Paused | 3.0 / 3.4 | 2.9 / 3.2 | 1.1 |
| Cut off from its peers | 2.3 / 2.6 | 2.2 / 2.4 | 1.0 |
| Cut off from the store | 3.0 / 3.4 | 3.0 / 3.1 | 1.5 |
| Shuts down | 0.5 / 0.8 | 0.4 / 0.7 | 1.5 |

An election among 1,000 nodes costs about 5,000 conditional GETs. With heartbeats [through relays](large-clusters.md), five
trials at 1,000 nodes gave medians of 3.0, 3.9, 3.0, 2.2, 3.1 and 0.5 s for those six rows, and 4.0 s at most.

With 1,000 catalog nodes in one process, over mutual TLS on loopback, the leader's thread used 0.10 of a
core idle and 0.14 at 230 commits a second (`catalog-bench cluster`, one run of 20 s). The last node had a
commit 27 ms after the leader at the median and 172 ms at p99. The followers shared eight threads on an
overloaded machine, and commits took p50 152 ms, p99 827 ms there. The leader feeds only 32 nodes; feeding
all was not tried, since commits and followers both grow with the cluster.

## What went wrong

- Followers learned of a new leader only from the bucket. A leader deposed for losing the store therefore
  never learned of it, and could commit nothing through its successor. The winner now tells it, and the relays.
- The first rule for a slow store counted how long the head had stood still, against a limit scaled by
  recent read times. A test that made the store slow and then cut it off for everyone saw a takeover. Two
  flaws could explain it, and both were removed: time gathered while slow counted in full once reads were
  fast again, and the leader probed the store one read at a time, so a slow store looked like a lost one.
- A dead leader's p99 was 4.2 s while a paused one's was 3.3 s. Refused connections had driven the client's
  retry pause up to a second, and it kept that pause for the new leader.
- With waves 250 ms apart, losing a fifth of 1,000 nodes took 4.5 s. They are now 180 ms apart.
- Foreseen, not seen: a leader that writes without a break wins every race against a challenger's read and
  write. One that has lost most of its followers leaves 600 ms between writes.
