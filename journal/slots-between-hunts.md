# Hunts that waited for a larger one

## The problem

One hunt in a hundred of the default mix has 10,000 lines, and four have 1,000. So the p99 lies among the slowest hunts of 1,000 lines. Their median was 0.42 to 0.60 s, but single ones took 1.2 to 2.0 s.

The first suspects were scans and sweeps. Without them the median of those hunts fell from 0.55 to 0.42 s, and the slowest stayed at 1.5 to 1.9. The second guess was a stalled read that a new cap on hedges left alone.
But the same hunts were the slow ones in every run, and each was due within a second after a hunt of 10,000 lines.

A node has 128 slots a core for large hunts' requests, and a slice takes up to 128. A hunt of 10,000 lines sends each node four times what fits. Slots were shared fairly between principals, and in order of arrival
within one. All the lab's hunts have one principal, as all those of a program that looks up alerts' indicators do. So each round of the smaller hunt joined the end of the larger one's queue.

## Options

| Option | Verdict |
|---|---|
| **A free slot goes to the principal's query that holds the fewest** | Built. A query is known by the hash of its job, so nothing new is sent |
| The smallest hunt first | Not built. A slice would have to carry its hunt's size, and a stream of smaller hunts could starve the largest |
| Further slots for a query that holds few | Not built. It would save the wait for a running slice too, at the price of more connections |

On simulated time, a hunt of 400 segments takes 0.22 s alone. Beside one of 3,200 it took 0.44 s, and now takes 0.34. The larger one takes 1.24 s either way
(`a_large_hunt_does_not_wait_for_a_larger_one_of_the_same_caller`).

## On real processes

Five nodes of four cores at the peak, 2,040 hunts a run, in turn. The candidate differs from f30b38ba only by this change.

| Three runs | f30b38ba | With the change |
|---|--:|--:|
| Seconds for which the machine's processors waited for their host | 666, 518, 387 | 374, 298, 170 |
| All hunts: p99, s | 1.71, 1.75, 1.39 | 1.40, 1.34, 1.24 |
| 1,000 lines: p50, s | 0.66, 0.60, 0.59 | 0.57, 0.54, 0.48 |
| The same: the second slowest of 102, s | 1.78, 2.01, 1.62 | 1.73, 1.40, 1.39 |

**That shows no gain.** The host was busy, and less so in each later run. The two runs that it disturbed alike had p99s of 1.39 and 1.40 s. The change stays for what the simulation shows.

It also shows that the queue is only part of the tail. The nodes were 90% busy, and a hunt of 10,000 lines needs 5.6 CPU-seconds, so two that meet keep all 20 cores for over half a second even if indexing stands still.
With 23 such hunts among 2,040, they were over 1% of this run, and the p99 could not be below their least wait. What is left is the CPU of a line, 0.56 ms, and the share that indexing keeps meanwhile.
