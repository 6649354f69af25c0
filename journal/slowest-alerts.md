# What makes the slowest alerts slow

## The problem

After [stripes and a deputy](alerts-at-the-peak.md), the p99 from landing to delivery was 3.7 to 5.7 s on five nodes, against a target of 4, and 7 to 12 s on twelve machines, against 5.
On 36 machines it was 5.5 s with only files landing. With hunts too, over 1% of the alerts waited for most of a minute. In simulation, a round trip of 0.9 s between all nodes made them take 10 to 27 s.

**The targets stay missed.** Three causes were mended, and judged in simulation. With all three, [twelve machines](where-time-goes.md#at-de57923b) had 5.8 to 8.0 s. None was timed there by itself.

## The profile

These are from the nodes' timelines, in one run on 36 machines at 7098a68c, with 330 notified files a second and no hunts.

| Seconds | Discovery | Lease and ledger | Fetching | Indexing | Upload | Commit | Delivery | All |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The middle fifth | 0.12 | 0.06 | 0.05 | 1.06 | 0.26 | 0.29 | 0.09 | 1.93 |
| The slowest 10% | 0.13 | 0.05 | 0.12 | 2.27 | 0.59 | 0.28 | 0.72 | 4.18 |
| The slowest 1% | 0.13 | 0.05 | 0.14 | 3.52 | 0.67 | 0.30 | 1.85 | 6.66 |

- **Two slow machines.** Their hosts took 1.2 and 1.4 of their four cores. A batch took them 1.2 and 1.6 s, against 0.7. Without the files that they read, the p99 is 4.8 s and not 5.5.
- **One receiver.** Nearly all deliveries of over 2 s went to one of six. One request to it hung until its timeout of 15 s, and held up its rule. Up to the commit, the p99 is 4.3 s. We left that, since a hedge would page twice.
- **Fetching and uploading are small here.** On twelve machines they had been half of the tail. In a run there with a fault, uploads of over 4 s, fetches of 3 s and nearly all late discoveries fell into the same 25 s, on several nodes.
  The three small files that had waited over 5 s to be found also landed within seconds of a fetch that took 4.8. We take the stand-in's links for the cause. A poll reads both the listing and the ledger, and the timeline does not say which waited.

## The floor

The earlier limit of 2.8 s spread inflating over four cores. But one thread inflates, hashes and frames a file, and that is 14% of the work. These machines index 46 MB a second on a core, so 750 MB take that thread 2.3 s, however many nodes share the rest.
The quickest stripes of the largest files did take 1.9 to 2.6 s.

| Calculated seconds, for 750 MB | Polling | Ledger and first range | Reading | The last segment's build | Its upload | Commit and delivery | All |
|---|--:|--:|--:|--:|--:|--:|--:|
| | 0.6 | 0.1 | 2.3 | 0.3 | 0.25 | 0.15 | **3.7** |

Fetching and indexing already overlap the reading. To go lower, hashing and framing must leave the inflating thread, which would bring its 2.3 s to about 1.4. That was not built.

## Late files waited for ever

In the run with hunts, we first thought that a file was forgotten when its source's duty moved, until the next listing. But whenever the slowest had landed, they were leased in the same second, as the landing ended.

They were [late](landing-under-faults.md). A new discoverer ages what it finds by its source's lag, so even a file that had just landed could be. The fresh lane took late files only when no new batch was ready, and the backfill's only once they held half of the fresh lane.
In a busy cluster neither happened. Their wait then kept the lag up, for the next move.

Late files now go first until they have one thread in 16. That is a guess at what new files can spare. A test of the queue shows the share, and the simulated outages and lost zone are no slower.

## A slow network emptied the member list

We expected to find many round trips in a file's way. There are two, and the wait for the discoverer's last report: half each for the report and the lease, and one for the commit, whose news reaches the deliverer beside its answer.

The time went to [the rule on slow links](slow-nodes.md). A node compares its own round trips with what its peers say of theirs, and their answers are older. When all links slowed at once, each node was for a second the only slow one that it knew of.
All stepped back together, before any had heard of another, so the cap of a third did not hold. The lead moved three times, and for a moment there were no members. The run on 36 machines also moved duties back and forth, though its logs do not say why.

A node now keeps, with each answer, what its own round trips were when it asked. It gives up its duties only once most peers have been quick after it was slow. Search still goes by the first suspicion, which costs nothing to undo.

| Simulated p99, s | Before | Confirmed, then held for 0.5 s | **Confirmed within that time** |
|---|--:|--:|--:|
| Four nodes, at a round trip of 0.9 s | 14.3 | 4.0 to 4.2, on five seeds | 4.0 |
| Twelve | | 4.3 to 4.7 | |
| The peak, when only the leader's link is slow | 5.8 | 7.2 | 5.8 |

## Trials in the model

[The trials](../experiments/alert-trials/README.md) run the peak on twelve nodes for 24 s, with two files of 750 MB. Waits are by the byte. Each design is on by itself.

| Seconds | p50 | p90 | p99: the mean of the seeds | Seeds won | Files over 500 MB | Small files' p99 | CPU |
|---|--:|--:|--:|--:|--:|--:|--:|
| *Two nodes at half speed, eight seeds* | 2.15 | 3.38 | 5.21 | | 3.84 | 3.32 | |
| **Slow nodes are the last choice** | 2.12 | 3.21 | **4.16** | 6 | 3.49 | 2.82 | The same |
| *Equal nodes, four seeds* | 2.08 | 3.04 | 3.64 | | 3.09 | 2.55 | |
| **Slow nodes are the last choice** | 2.07 | 3.04 | 3.61 | 1, and 3 equal | 3.11 | 2.56 | The same |
| Cores go to the oldest file | 1.97 | 2.93 | 3.52 | 3 | 2.97 | 2.83 | The same |
| A third job only below 24 MB a thread | 1.86 | 2.92 | 3.46 | 4 | 3.07 | 2.31 | The same |
| Stripes from half the size, on up to 24 threads | 2.00 | 2.82 | 3.35 | 4 | 3.08 | 2.56 | +6% |

- **Slow nodes** (`dispatch/speeds.rs`). The dispatcher compares how long each node's leases took with the cluster's, over about 20 s. One that is over a quarter slower counts as that much busier, as a holder and as a partner. It still gets work when the others are busy.
- **The oldest first** gains 0.1 s at best, since the model switches cores for nothing, and small files pay for it. Real helpers would have to hand in their tables and alerts at each switch. Not built.
- **Fewer jobs** cost nothing in the model, which has no serial steps. A real job keeps about four threads busy, so in a backlog a node of eight or more could idle. It needs a quiet machine to judge.
- **More stripes** cost CPU, and did nothing for the largest files.

**The model had misled us.** It charges a file's indexing to its reads, so the client hedges them, and each hedge was charged again: a third more CPU, and most where reads wait longest.
With that, the oldest first seemed to lose (4.6 against 4.3 s), and more stripes seemed free. The trials' patch mends it. The tests of faults keep the harsher model, so their figures are of a cluster that is busier than was meant.

## Not tried

| Design | Why |
|---|---|
| Uploading a segment in parts at once | A stripe's segment has about 9 MB. At 60 ms and 20 ms a MiB, parts of 2 MB would save about 0.1 s for five times the requests, and nothing on a full link. Uploads are hedged already |
| Uploading a striped file's alerts beside its segments | About 0.1 s. A partner would need a second reply, and its alerts could outlive a stripe that then fails |
| Merges give way to new files | On the slowest machine they took 0.4 to 0.9 of the two cores that were left. Elsewhere they take 0.3 of four, with 1.2 idle. [The idle class](priorities.md) showed no gain |
| Nodes claim blocks as they go, in place of fixed stripes | It would end the wait for the slowest partner, which on twelve machines was up to 6.0 s against the holder's 2.4. But stripes are joined on proof that all read the whole file, and a partner that stops early needs another |
