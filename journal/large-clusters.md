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
