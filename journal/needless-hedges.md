# Hedges that feed trouble

These faults had one cause: each query judged its slices alone, and could not tell one slow place from trouble that is everywhere.
All figures are of simulated time, one seeded run each, with every answer checked.

## A store that is slow for everyone

The fivefold requests of [twelve machines](where-time-goes.md#the-rest-of-that-run) were mostly probes in place of late filters, which [were mended](bounded-hunts.md#reads-that-are-late) before.
What was left was up to 3.6 times. Every query may hedge two slices, and two more a second. That is little for a scan, but a small hunt *is* two slices, and each attempt hedges its own reads again.

| Option | Verdict |
|---|---|
| No such allowance | Not built. A node whose reads hang shows in no other way |
| Keep what is usual for the node, across queries | Not built. A node whose own reads are slow would take that for usual too |
| An allowance for the node, by the second | Not built. At one hunt a second it would still repeat every hunt |
| **A budget for the node, which guesses that win refill** | Built. A hedge is a guess if no slice like it has ended. A win pays for two, so guesses go on only while half of them win. The later of two attempts on one slow store cannot |

`search/tests/cluster/estate.rs` sends 40 absent hunts a second to twelve nodes. Each cell has the requests of a hunt in the first 4 s of the trouble, and in the next 4.

| Every read takes | One slice of 18 probes: before | The budget | And two hedges | Nine routers: before | The budget | And two hedges |
|---|--:|--:|--:|--:|--:|--:|
| As usual | 19, 19 | 19, 19 | 19, 19 | 11, 11 | 11, 11 | 11, 11 |
| Three times as long | 26, 22 | 26, 22 | 26, 22 | 18, 14 | 18, 14 | 17, 14 |
| Ten times | 38, 31 | 35, 24 | 32, 24 | 21, 14 | 21, 14 | 20, 14 |
| Forty times | 47, 40 | 37, 25 | 37, 26 | 27, 19 | 27, 19 | 27, 20 |
| 0.5 s more | 49, 37 | 34, 21 | 25, 20 | 24, 15 | 24, 15 | 18, 15 |
| 1.5 s more | 70, 56 | 34, 24 | 24, 21 | 27, 19 | 27, 15 | 20, 14 |
| 4 s more | 68, 56 | 34, 23 | 24, 21 | 36, 26 | 28, 14 | 21, 13 |

*Two hedges* is the same idea for reads: while none of a hunt's reads comes back, it sends only two again. A read that others have overtaken is hedged as before.

**One cell misses the target of twice:** for its first 4 s, a store that is forty times slower gets 2.5 times the routers' requests. Its replies are so spread out that most late reads have been overtaken,
and each thread's hedger spends the 60 hedges that it has saved before its median has moved.

**The cost.** Hedges on such a store did cut the tail by chance: the slowest of 160 probing hunts takes 5.5 s where it took 3.3, and the median 2.04 s for 1.98.
With one slow node the slowest hunt is as before, at 0.2 to 0.6 s. A node whose reads hang just after a slow spell, when the budget is empty, holds a hunt for 0.74 s, against 0.51.

## Relays

On [one-core machines](one-core-machines.md), a scan that waited for the store everywhere sent 1,770 hedges for 3,400 slices. Each of its relays had a whole query's two a second.
Beyond the 8% that slices earn, hedges by a relay or of one are now guesses too, from a second budget for bulk work.

| 500 workers on 72 nodes read 1,000 blocks through one narrow link | Hedges | Requests | Seconds |
|---|--:|--:|--:|
| Before | 361 | 2,135 | 8.2 |
| Now | 129 | 1,369 | 8.2 |

## Silent nodes, and starved ones

A slice on a silent node was replaced from the budget of hedges, or in the place of one that had ended, or after 7.5 s. That was too slow for a lost zone, and too quick for starved nodes, where slices end all the time.

- **A lost slice is replaced at once, and paid for only if its first attempt is heard again.** A dead node costs nothing, and a wrong guess overdraws the budget, which stops the next.
- **No node is lost for a silence that most have lately come back from.** Each node keeps its peers' longest ping of the last 10 s, and the bar is twice their median. A third of the nodes cannot raise it.

| | Before | The first rule | Both |
|---|--:|--:|--:|
| A third of a query's 99 slices fall silent while the others go on: the last is replaced after, s | 7.5 | 0.5 | 0.5 |
| Sixteen nodes each stand still for 0.4 s in every 1.4: slices sent again, of 1,200 | 734 | 1,195 | 418 |
| A third of twelve nodes fall silent: the slowest hunt, s | 0.40 | 0.40 | 0.40 |

We had expected the first rule to do for both. But a coordinator that stands still finds all its slices lost at the same moment, before any can be heard again.
Of the 418, 119 are replacements. The rest are hedges of slices that wait a second for that test's store.

**The cost.** The first silence that comes to all nodes of a calm cluster repeats a query's slices once. On a starved cluster a dead node is found later, after up to 4 s.
While a query's budget is overdrawn, the 7.5 s still apply.
