# The peak on twelve machines

The figures are in [earlier-figures.md](earlier-figures.md#the-peak-on-twelve-machines). Hunts are three to six times quicker than 0.2.0's on the same machines at the
median, and two to four times at the p99. The targets are missed. This is what stands in the way, as far as we know; none of it was profiled on those machines.

## Making a year that can take real traffic

`--scale-down 55000` cuts a segment for every block, so 1 GB a second would make a thousand segments a second where a real year makes fifty. We therefore built the year with the option
and started the nodes again without it. That is kinder than a real year in three ways. The year's routers were joined further under the true sizes, from 16 to 6 or 7, in the first run. The middle tiers of
the tail had minutes to fill, not hours. And the cache of 128 MB faced 2 GB of routers, not 40 TB.

It is harsher in two. A scaled-down segment of 55 MB shares few rows between a large hunt's lines, and the tunnels take CPU from Spoor's machines for every byte.

0.2.0 cannot cut segments that small. A copy with two lines changed built its index of 3,805 segments, and the released program was measured on that.

## The runs

| p50 in ms, by lines found | Segments | 0 | 20 | 1,000 | 10,000 | Requests for 0 |
|---|--:|--:|--:|--:|--:|--:|
| The first router, nothing else running | 463, by mistake | 103 | 310 | 649 | 2,611 | 17 |
| The same at the full peak | 570 | 263 | 489 | 1,014 | 3,919 | 112 |
| Hunts in the node and hits read at once; nothing else running | 3,690 | 187 | 294 | 643 | 1,919 | 53 |
| The same at the full peak, with a sweep of 1.26 million requests | 3,800 | 298 | 506 | 1,495 | 4,909 | 128 |
| With our own connection pool, files landing | 3,750 | 188 | 327 | 651 | 2,004 | 105 |
| The same at the full peak, three times | 3,770 | 259–301 | 446–476 | 1,278–1,463 | 3,115–5,345 | 126–164 |

The 1.26 million were our patch's fault: it also took fresh segments of 20 MB, which really are read whole, for large ones.

## What stands in the way

- **A round trip costs 80 to 95 ms, not 27.** A step ends with the slowest of some hundred requests, and after 5 s of quiet a connection must be made again. Nothing found takes two steps, and a line four.
  That alone puts the median at the target with no scans running.
- **Fresh segments are now most of a hunt**, about 100 lookups against the year's 10 to 40. Twelve nodes commit some fifty a second, and a merge takes seconds to plan, run and commit.
  Routing them would take as long. Fewer, larger commits would cost alerts their time. Untried: each node keeping its last seconds of keys in memory and answering for them.
- **The p99 is the hunt for 10,000 lines**, since it is one in a hundred. It reads 500 MB and takes 5 CPU-seconds, and ran on only about ten workers. Alone it took 2 s.
- **Scans do not give way enough.** They raise the median by 0.14 s and alerts' p99 from 5.7 s to 10 or 20, with the machines under 85% busy. Their workers were made nicer afterwards, which was not measured here.
  Some of the alerts' delay may be that of sources that had gone quiet between runs.
- **Under faults** hunts that find 1,000 lines or more took up to 14 s, and the sweep did not end in a minute. We did not find out why.

## Not run

Indexing and scans from 16 machines to 1,000, one query on 5,000 workers, alerts on machines of one vCPU, and a store near saturation.

## The questions for 0.5.0

Five nodes on one machine take all of Harborline's hunts on 20 cores, so there a hunt of 10,000 lines is bound by CPU, and that sets the p99. The target is for 48 cores. One machine cannot say:

1. Where does a hunt's wait go at the true size, and which machines finish last, and why? [The table](where-time-goes.md) has the answer.
2. What do the p99 and the alerts' delay come to at 1 GB a second, beside 0.4.0?
3. What do a killed, paused or slowed machine and a leader that is cut off cost on real links?

Twelve nodes of four cores are the size that the targets name. Each has the store's gateway on four further cores, with a copy of the year's logs, since the links between these machines are far narrower than those to S3.

The table raised a fourth: what do the priorities of threads, the number of slices, ready connections and the hedges each gain there? Uneven machines and shares of 48 threads do not show on one.
And a fifth: what do analysts wait while a program sends the large estate's bursts, first a third of them and then all? On one machine that figure was only its load.

## The answers for 0.5.0

[The table](where-time-goes.md) answers the first, and [performance.md](../docs/performance.md#the-peak) the second, third and fifth. 0.4.0 was not run here, since it cannot be kept from merging the scaled-down year.

The fourth was lost to our own mistakes. A patch that kept the year unmerged also did so while it was indexed, and the gateways' copies of the index then took retired segments too, which filled their disks.
We gave those machines back and [tried the priorities on one](priorities.md), where they belonged. The number of slices was not tried.

In the second run at the peak, our script stopped the nodes before one of the two landing clients had checked its alerts, so half of that run's alerts are unchecked.

Under the large estate's hunts, twelve nodes refused none, and the analysts' p99 did not move between a third of them and all. The program's own bursts took 1.8 s at the p99, and its largest hunts up to 2.6 s.
That run had Harborline's 3,700 segments, 11 old sources and files, so it shows the load and not the size. We do not know why the stand-in was less late in it, 2 to 4 ms, than at the smaller peak before.
