# A node that is slow, silent or gone

## The problem

On twelve machines, hunts' p99 under faults was 8 s. The cause was one node on a slow link. Its slices kept making progress, so it was never avoided, and the few hedges that a
query could afford were soon spent. It also passed `/readyz`, so clients kept asking it, and it did their small hunts itself, over that link.

A silent node cost 0.4 s once in every 10 s for each coordinator, since it was avoided for a fixed time and then tried with real slices.

## What was tried

The figures are the slowest of 48 hunts on twelve simulated nodes (`search/tests/cluster/peak.rs`). A sound cluster takes about 0.3 s.

| Seconds | Before | After |
|---|--:|--:|
| A slow link: hunts that others coordinate | 0.98 | 0.38 |
| The same: hunts that it coordinates | 5.13 | 0.64 |
| A silent node | 0.66 | 0.40 |
| A third of the nodes silent | 0.73 | 0.50 |
| A narrow link to the store, with quick pings | over 1 | 0.59 |
| 30% of worker processes spin (`faults.rs`) | 10.13 | 0.99 |

**Pings decide who is out.** They give the first four rows. Each node pings its peers in turn, 20 a second, and a peer that holds a slice every 0.1 s. The design comes from
[the unreleased speed work](../experiments/unreleased-speed/README.md), which pinged only in turn. With 36 nodes that would find a fault after up to 1.8 s, which is the whole target.
It replaces three rules: avoiding a silent node for 10 s, forgiving it if most others are as slow, and doing a slice here once two nodes have left it unanswered.

**A hedge that wins gets its cost back.** That alone gives the last two rows, where no ping is slow. The budget is there for a store that is slow for everyone, where most hedges lose.

## On real processes

Three nodes took ten hunts a second and a burst of 40, with each fault of `spoor-lab peak` for 12 s, on a machine with a load of 80 to 110. So only waits of a second and more say anything. Every answer was right.

| Fault | Small hunts that took over 0.9 s in its first 2 s | The longest, s | Their longest on the node that answered, s |
|---|--:|--:|--:|
| Killed | 0 | | |
| Paused | 20 | 2.5 | 0.3 |
| The leader is cut off | 20 | 2.4 | 0.3 |
| A slow link | 18 | 1.4 | 0.9 |
| A slow leader | 22 | 1.7 | 1.1 |

**Those waits are the load balancer's.** The lab's takes 2 to 3 s to drop a silent node, and until then sends it its share of the hunts, which no other node hears of. After that no small hunt was slow.
On twelve nodes that is two or three hunts, or six with a burst, so a run of 2,000 keeps its p99. Hunts of 1,000 lines took up to 3.4 s, of which their slices spent about 70% waiting for a core.

In a rolling restart (`--fault restart`) each node was back 4.7 to 5.5 s after its signal, and no hunt failed. Most of that is the wait for four checks of `/readyz`, through which it answers.
It waits 15 s for a balancer that has checked fewer than four times. Slices that took over 0.5 s again spent 70 to 80% of it waiting for a core.

## A node that answers pings, but reads slowly

The worst node is the one that is just quick enough. A slice counted as stalled only after 0.3 s without progress. One that crawled was hedged once two thirds of its kind had finished, which in the node's own small hunts is never, and nobody was blamed.

- A hunt's slice that has read for 0.4 s, with none to compare it with, may take the query's first hedge. That costs a query at most one hedge that loses.
- A slice that another node does in a third of the time counts against its node, as a stall does.
- The hunt's other slices then leave that node at once.

The figures are the slowest of 48 hunts in `peak.rs`, with these `Faults` on one node's `worker_store`. Each is the worst of three choices of the nodes that are asked. The three rules were not measured apart.

| Its reads, with S3's latency | Others coordinate: before | After | It coordinates a third: before | After |
|---|--:|--:|--:|--:|
| Sound | 0.33 | 0.33 | 0.32 | 0.32 |
| Each takes 0.1 s more | 0.50 | 0.50 | 0.76 | 0.79 |
| 0.25 s more | 0.69 | 0.68 | **1.59** | 1.00 |
| 0.6 s more | 0.56 | 0.56 | 0.84 | 0.79 |
| 30% take 1 s more | 0.72 | 0.72 | **1.50** | 0.98 |
| One every 30 ms | 0.77 | 0.75 | 1.02 | 0.85 |
| One every 100 ms | 0.82 | 0.81 | 0.83 | 0.87 |

An earlier run had 3.0 s in the last row. Six runs just before these rules did not show it, and we did not find out why.

We also thought of having each node tell its usual read in its pings. A node that alone reads a distant bucket would then seem slow, whereas the same slice on two nodes is a fair comparison.

## Starved nodes

A slice on a node that was silent or out was sent again outside any budget, and [starved nodes](bounded-hunts.md#width) are all so by turns. Now it is sent for free only in the place of a slice that has ended, and otherwise from the budget of hedges.
So a query has no more attempts under way than it once had slices, plus that budget. A slice that has been silent for a quarter of the patience is still sent, so that none is given up untried.

Sixteen simulated nodes were each cut off for about 0.4 s in every 1.4. Three queries of 400 slices sent 2,072 again, and now send about 780, mostly as others end.
That is still more than half, and was [lowered later](needless-hedges.md#silent-nodes-and-starved-ones). It was not run on real processes. When a third of the nodes fall silent, the slowest hunt takes 0.40 s as before, and on a leader that is cut off 0.51 s against 0.49.

## A filter that hangs

**This was [mended later](late-keepers.md).** When the leader's zone of 36 machines was cut off, small hunts took up to 3.1 s, which is the longest wait for a keeper. Most ended together, a second after the last of them began, which is how long a keeper holds a filter that nobody asks about.
So we infer that a few filters' builds hung. In simulation one such build holds every hunt until its read is hedged again, at 3.2 s.

[Probing a hunt's last sixteenth](../experiments/large-hunts/README.md) once all keepers are late with it mends that case. But on a store that is slow for all, 60 hunts then made 141 requests, where 60 are allowed.
Untried: a larger budget for the keepers' hedges, and not waiting for a build that later ones have overtaken.

## Left out

- The same patch had one rule of hedging in place of ours. It would lose the rule that a hedge which only repeats the first reads does not renew the patience, which ended a hang.
- A scan's slice does not move as soon as its node is out. It may be a relay of 70 workers, and a hiccup of 0.1 s is not worth repeating that.
- One long round trip is not a slow link. A node that failed `/readyz` for each hiccup would leave the balancer when the cluster is busiest.
