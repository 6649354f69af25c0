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

## What is left

**The leader's faults miss the 10 s, which 74140635 met.** A discoverer now fetches every object that has waited 2 s, to [note its lines](fate-of-waiting-files.md). After a failover that is nearly every file, just when cores are short.

| p99 with stripes, s | The leader is killed | It has a slow link |
|---|--:|--:|
| Lines are noted after 2 s | 14.0 | 13.0 |
| After 2 s and the time that indexing the file should take | 15.1 | 13.5 |
| Never | 8.8 | 11.3 |

The model overstates that cost: it takes noting for a quarter of indexing, and cannot tell the two apart for files under 16 MB of text, which it charges in full. Noting only late files would win the time back, and leave needless gaps
for objects that grow while they wait for 2 to 10 s. We kept the proof. Untried: noting on idle cores alone, and not noting a file that is leased. The rest of the slow leader's miss was not traced.

The model also found that noting stopped simulated time for good, since it waited on one of the runtime's blocking threads. It now has a thread of the indexer's, at the priority of indexing and no longer at that of searches.

**Real processes have confirmed little**, and only of 74140635. On five nodes of four cores its p99 was 3.8 to 5.9 s, against 10 to 20 s for 0.4.0. At a load near 200, when three nodes got about one core and needed four,
it was slower: 95 against 50 s with no fault, and 52 against 31 s with a slow link. That may be noise. It may also be that stripes, stripes done twice,
and doing without a node all cost CPU that a starved cluster lacks. If a quiet machine shows the same under overload, files should not be shared while the queue is long.
