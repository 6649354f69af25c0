# What a thousand nodes cost their leader

## The problem

With 74 machines the leader used 0.37 of a core, against a bound of 0.5 at 1,000. Only the catalog had ever been run
at 1,000 nodes, and never from a cold start. `experiments/many-nodes` starts that many real processes at once.

Our first run of it, on twelve cores of a shared machine, went through eight leaders before it settled. Started again with 200
sources, it never did: it used up the machine's ports, and a quarter of the nodes had not started after a minute. Reading the code gave four causes.

| Cause | Grew with | Now |
|---|---|---|
| A node that knew no other took on every duty: it listed every source, planned every merge and sent every alert | nodes × sources | No duty until a leader has given the member list |
| It also thought itself first in line for the leadership | nodes, on one key | It draws a place from the number of nodes that the head names |
| When a leader was slow, every node asked every other whether it had lost it too | nodes² | A node far down the line first asks about ten ahead of it, and waits if one has |
| A node's relay followed from its rank, so any change of members moved it; a new leader dialled everyone | nodes × changes | Relays are chosen by hashing, and only they are told |

## The leader's steady load

Each node made 3.4 calls a second to the leader: two heartbeats, a renewal of leases that it did not hold, and requests for work.

| Option | Calls a second at 1,000 (arithmetic) | |
|---|---|---|
| As it was | 3,400 | |
| Beat every 2 s in a large cluster | 900 | Not built: a leader that is cut off would be noticed seconds later, past the 5 s for a failover |
| Gossip | none | Not built: pins and support must still reach the leader |
| **Beat through the 32 relays that already pass commits down** | 430 | A relay that does not answer is bypassed at once |

A node that reaches only its relay would stay a member, keep its duties and commit nothing. So every tenth beat goes
to the leader itself. A relay passes on only what it heard first-hand, or two could assure each other that a dead leader lives.
While a node holds leases it still renews them with the leader each second, so a backfill on all nodes costs more.

With more than 32 nodes the leader is listed with no cores, which is all that duties, merges and searches need to pass it over.

## Measured

1,000 one-core nodes and 200 sources on one quiet machine of 32 vCPUs, with the stand-in store at S3's latency. The new
build ran twice and 0.1.0 once; neither was optimised at link time.

| | 0.1.0 | Now |
|---|--:|--:|
| All are members after the first start, s | 7.0 | 2.6, 2.7 |
| The same after all were killed | never: the ports ran out | 5.8, 3.0 |
| Leader, idle, cores | 0.56 | 0.22, 0.18 |
| Leader, 70 files a second, cores; bound 0.5 | 0.61 | 0.19, 0.20 |
| Its descriptors and MB | 1,078; 90 | 1,111; 53 |
| Other nodes, mean: cores, descriptors, MB | 0.004; 21; 19 | 0.010; 250; 12 |
| Reads of the catalog a second, all nodes | 339 | 348 |

The files are tiny and there were no hunts. The other nodes' descriptors rose for another reason: searches now keep connections
to their likely peers open. The leader still has one from each node, and each node still reads the head every four seconds to learn
whether it reaches the store. Both grow with the cluster, but not with its square.

Calls to the leader fell eightfold and its CPU only threefold. We did not account for the rest; the 200 sources' reports and the
pings on 1,000 connections are not in that count.

On simulated time, a leader of 1,000 is replaced as fast as before ([failover](failover.md)). The simulation has at most five nodes,
so we ran it once with a single relay instead of 32: 400 seeds passed.

## What went wrong

- **A handover took 1.1 s instead of 0.4.** With no leader named, nodes dropped their feed, and the successor now tells only the
  relays. They now keep it.
- **The first run took the machine's load to 900**, and spoilt three minutes of other measurements.
