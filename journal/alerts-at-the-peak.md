# From landing to alert at the peak, and through its faults

## The problem

With [files of one line](landing-under-faults.md), every fault was within its target. At the peak alerts took up to 20 s with no fault, and 31 s on three nodes with a slow link.
The difference is size. Files are log-normal around 15 MB, and alerts follow bytes. Those of 750 MB hold 3% of the bytes, so the p99 is the wait of the largest file.

The changes below were first made in [the unreleased work](unreleased-work.md), at 74140635. Figures that are marked so are of that commit, and were not measured again.

## The model

`cargo test -p spoor-simulation --test landing peak -- --include-ignored --nocapture` runs the real discovery, dispatch, jobs, catalog, delivery and search on twelve simulated nodes, with 70 files a second.
A large file is one line and then zeros. Reading it holds the node's four cores, at 45 MB a second each, so the peak takes half of the cluster. A file of 750 MB lands 2 s before the fault.
The figures are of each megabyte that lands from then until 10 s after the fault, which is far harsher than an hour's p99.

That speed is assumed, and so is that inflating is an eighth of the work. The model finds causes and compares designs. It does not measure machines.
Each figure is of one run of one seed. Runs of nearly the same code differed by up to 1.1 s.

| p99, s | Before | Without stripes | With them | At 74140635 |
|---|--:|--:|--:|--:|
| No fault | 12.9 | 6.6 | 5.0 | 4.5 |
| Killed | 19.6, 17.1 | 16.2, 7.9 | 14.0, 6.7 | 8.7, 8.6 |
| Paused | 20.1, 14.2 | 13.3, 7.7 | 12.0, 8.3 | 8.3, 6.8 |
| Cut off from its peers | 21.1, 14.6 | 13.5, 7.7 | 9.4, 7.8 | 9.4, 6.9 |
| A slow link | 20.9, 14.9 | 9.8 | 13.0, 8.2 | 6.6, 5.2 |
| Its zone goes silent | 26.9 | 16.9 | 17.3 | 9.5, 8.2 |

The fault befalls the leader, and then the node that was fetching the most. "Before" has the changes to dispatch switched off, but has zones and the rule on slow links. No hunt took over 0.7 s, so none waits for a failover.

## What each change gains

At 74140635, each was switched off alone, on one seed, so differences under a second are noise. These runs still gave each batch to the least loaded node.

| p99, s | No fault | The leader is paused | The busiest node is paused |
|---|--:|--:|--:|
| All changes | 5.0 | 8.0 | 5.6 |
| No stripes | 6.5 | 10.9 | 6.9 |
| A node counts its jobs, not their bytes, and batches reach 256 MB | 5.8 | 14.5 | 11.2 |
| Sources share by work alone | 4.1 | 11.2 | 6.4 |
| A silent node keeps its leases for 4.5 s | 5.0 | 8.0 | 7.2 |
| Sources poll at the same moment | 5.0 | 9.2 | 7.9 |
| A new leader adopts no leases | 5.0 | 8.5 | 7.3 |

**Stripes.** Each node inflates the whole file and indexes every nth block. The holder joins the stripes only if all read the same bytes,
cut the same blocks and used the same rules. Otherwise it reads the file alone, so faults have no second path. Partners now send signs of life, since waiting for a paused one took a file to 11.6 s.
The price is CPU, an eighth of the file for each partner, and that a file which kills its reader can kill several nodes, twice, before it is tried in a process of its own.

Equal lines get their alert IDs by [numbering](stable-alert-ids.md), which one node must do for a whole commit. So partners upload only segments, and send their alerts to the holder, up to 16 MiB each.
The holder asks the leader for partners when it is about to read. That leaves a lease's bytes as 0.4.0 has them, and reserves nobody for a file that turns out to have a past.

**Counting bytes.** After a failover, 4.4 GB were handed out in one moment, to whoever asked first. One node took 860 MB while others fell idle. A node now takes a third job only below 48 MB a thread.

**Order.** Sharing by work charged a source for its file of 750 MB, so its next files waited until the whole backlog was gone. They were nearly all of the tail. New files now go in order of landing,
and a source is put back only by the time that its files would take on a quarter of the cluster.

**Adopting leases** matters where the lead moves quickly. When a slow leader hands over, it takes the p99 from 6.5 to 5.3 s, and the median from 4.0 to 3.0.
Leases of local files are not adopted, since they lack [the notes of their lines](proof-for-local-files.md).

**A slow link** fails nothing, so the node kept its duties, its leases and the lead. It now gives up all three, going by [search's pings](slow-nodes.md). Without that the figures were 10.9 and 17.9 s.
Timing heartbeats instead would have needed a second rule, and a leader cannot tell its own slow link from a slow network.
On a machine with a load of 200, a starved leader took its link for slow. That is no bad outcome, but it could run through an overloaded cluster, so it stops at a third of the nodes.

**Zones** gain little here: 11.05 against 11.28 s. The eight nodes that are left are three quarters busy, so what counts is catching up, not noticing. They matter in a large cluster, whose line of succession and
32 relays went by address, and so by subnet. Two later changes took a lost zone from 10.1 to 9.5 s, and from 16.7 to 9.4 s if it had the deliverer: the successor calls the leader's zone while it watches the head,
and a node that has missed one heartbeat gets no lease. Nodes that die together are found silent up to a heartbeat apart, and a file that passed from one to another became a suspect.

## Wrong guesses

- Giving each batch to the least loaded node was worse than taking turns: 5.4 against 4.7 s over four seeds. A load does not show how much of it is done. It is now used only around a striped file.
- The first order by landing took a silent zone to 23 s. A source's share came from the threads that had asked for work, and a new leader is offered files before any has.
- A file went to the back of the queue 10 s after it had landed, which after a lost zone was just when its turn came: 21 s. It now has 10 s in the queue. And adopted files counted as just landed, which put their sources back: 19 s.
- A striped lease counted as one of each partner's. A holder that could not write so kept its only peer from ever relieving it. One seed of the simulation in over a hundred showed that.
- The slow link's first real run gained nothing. The lab did not slow the connection that a node opens while it starts, so on three nodes half of its pings were quick.
- Staggering the polls of directories too broke a test of a nested pair in 29 runs of 40. A line came and went between two of the inner source's listings, which until then had fallen together with the outer one's. Only buckets are staggered. That left 1 in 60, so the test now waits until the inner source has seen the line.

## Where an alert's time goes

Nodes log each step of a file (`indexer/src/timeline.rs`), and [`alert_timeline.py`](../experiments/twelve-machines/README.md) joins those with the times of landing and delivery.
The model's columns are of seed 0 with no fault, by megabyte. It cannot tell fetching from indexing. The real column is of one-line canaries on three nodes, one of which had a slow link for 12 s, on a machine with a load over 100.

| Seconds | Real: the middle fifth | Model: the middle fifth, 73 MB | Its limit | Model: the slowest 1%, 750 MB | Its limit |
|---|--:|--:|--:|--:|--:|
| Discovery | 0.57 | 0.73 | 0.6 | 1.08 | 1.1 |
| Waiting for a lease | 0.23 | 0.03 | 0 | 0 | 0 |
| Checks of the ledger | 0.04 | 0.03 | 0.03 | 0.02 | 0.03 |
| Fetching | 0.01 | | 0.05 | | 0.05 |
| Indexing | 0.34 | 1.23 | 0.41 | 3.14 | 1.43 |
| Upload | 0.16 | 0.13 | 0.07 | 0.11 | 0.07 |
| Commit | 0.24 | 0.20 | 0.1 | 0.13 | 0.1 |
| Delivery | 0.03 | 0.05 | 0.03 | 0.07 | 0.03 |
| **All** | **1.63** | **2.41** | **1.3** | **4.55** | **2.8** |

The limits are half or all of a poll's second and a listing; one request each for the ledger, the first range, the upload and the delivery; a write and its check for the commit; and four idle cores, on one node or on four.
Notifications would take discovery away. **The rest is cores that are shared.** In the four seconds around that file, 1.6 GB land a second, where twelve nodes can do 2.2.

On [twelve machines](where-time-goes.md#at-1273847e), in one run of 15,245 alerts. The slowest 1% are nearly all of one large file.

| Seconds | Discovery | Lease and ledger | Fetching | Indexing | Upload | Commit | Delivery | All |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The middle fifth | 0.73 | 0.07 | 0.07 | 0.72 | 0.28 | 0.30 | 0.09 | 2.25 |
| The slowest 10% | 1.20 | 0.07 | 0.86 | 2.46 | 1.79 | 0.36 | 0.11 | 6.84 |
| The slowest 1% | 0.80 | 0.03 | 1.90 | 3.54 | 2.75 | 0.31 | 0.14 | 9.47 |

Half of that tail is fetching and uploading through the tunnels, which the model lacks. Three small files also waited over 5 s to be discovered, which we did not trace.

## The leader's faults

Alerts took 11 to 17 s then. The journal had blamed objects that were fetched twice, which was half of it. The timeline showed the other half: **no lease was handed out for 3 s**, so a cluster that is half busy began 3 s behind.
Then every file had waited for 2 s, and was fetched to [note its lines](fate-of-waiting-files.md). Each source did eight at once, at the priority of indexing: 32 threads against a node's four. So more files waited for 2 s.

**A deputy.** The queue is not needed for safety, so it need not wait for the election. A node that has not heard the leader for 1.1 s turns to the first in the line of succession, which hands out leases half a second later,
when all have told it of theirs. Jobs then wait only to commit. If the deputy wins the election, nothing moves again. It may have missed a new source, so it tells nobody of the lag or of what is pending.
A node that alone has lost the leader finds no deputy, unless it is that one. It then indexes its own sources' files a second time, for at most 9 s.
The wait is twice the recent gaps between heartbeats, if that is longer. With a fixed one, a leader that was only slow lost its followers between any two answers, and at a round trip of 0.9 s files did not alert in a minute.

**No note of what is in hand.** Before it fetches an object of over 256 KiB, a discoverer asks the dispatcher. If a lease that is on time has the object, or the queue before it has moved in the last 2 s, the job will fetch it, and note it if need be.
Objects that have overwritten others, that are late or that have had trouble are noted as before. The price is a needless gap for such an object, if it has no MD5 and is overwritten for the first time in those seconds. In the lost zone's backlog, notes had come 3 to 5 s after their files anyway.

**The least busy node.** Least loaded had lost to taking turns, since a load does not show how much of it is done. The dispatcher now plays each node's leases through at an assumed speed, and goes by what is left.

| p99, s, on seed 0 | No fault | Killed | Paused | Slow link | Cut off | Its zone |
|---|--:|--:|--:|--:|--:|--:|
| Before | 4.9 | 11.4 | 12.4 | 8.9 | 8.1 | 17.2 |
| A deputy alone | 4.9 | 7.3 to 8.1 | 10.6 to 11.2 | 8.6 to 8.9 | 8.9 | 13.8 |
| And no notes at all, as a bound | 4.9 | 6.4 | 7.8 | 8.0 | 7.8 | 8.3 |
| **All three changes** | **4.8** | **6.0** | **6.0** | **6.0** | **5.8** | **10.4** |

The same seed does not always give the same run, hence the ranges. When the fault befalls the deliverer, the p99 is now 5.1 to 5.9 s, and for the busiest node 5.1 to 7.5 s.
Over five seeds with no fault, the least busy node by itself took the mean p99 from 4.46 to 4.25 s. It won on three and lost on one.

| Also tried | Result |
|---|---|
| No note of a leased object, but one of each that is queued | The lost zone stayed at 15 s. Its backlog is real, and notes took a third of the cores |
| A lost partner's stripe goes to another partner, not to the holder | 9.6 against 6.0 s with the leader paused. The model takes a late stripe for a whole file, so it cannot judge this. Not kept |
| A holder waits twice its own time for a partner, not 1.5 times | We had seen five stripes begun anew in vain. It was no better: 4.25 against 4.14 s |
| Fetch at 2 s, and hash only if the object goes | Not built. It would keep every proof, but the model charges for the fetch, so it could show no gain |
| Each discoverer indexes its own files while there is no leader | Not built. A few sources have most bytes, and there would be no stripes |

## What is left

- **With no fault the p99 is about 4.2 s in the model**, against a target of 4. [Later trials](slowest-alerts.md) found a higher floor, and that the model charges too much.
- **A lost zone takes 7 to 14 s**, by the seed. Eight nodes are then over three quarters busy, and begin with a third of the leases to do again.
- A lost node's sources and destinations wait 3 s for their duties to move.

The model once found that noting stopped simulated time for good, since it waited on one of the runtime's blocking threads. It now has a thread of the indexer's, at the priority of indexing and no longer at that of searches.

**Real processes have confirmed little**, and only of 74140635. On five nodes of four cores its p99 was 3.8 to 5.9 s, against 10 to 20 s for 0.4.0. At a load near 200, when three nodes got about one core and needed four,
it was slower: 95 against 50 s with no fault, and 52 against 31 s with a slow link. That may be noise. It may also be that stripes, stripes done twice,
and doing without a node all cost CPU that a starved cluster lacks. If a quiet machine shows the same under overload, files should not be shared while the queue is long.
