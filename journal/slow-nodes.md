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

**This misses the 1.4 s, and has not been fixed.** The figures are the slowest of 48 hunts in `peak.rs`, with these `Faults` on one node's `worker_store`. Any one node that falls silent, a keeper or not, costs at most 0.41 s there.

| Its reads, with S3's latency | Others coordinate | It coordinates a third |
|---|--:|--:|
| Sound | 0.42 | 0.44 |
| Each takes 0.1 s more | 0.56 | 0.93 |
| 0.25 s more | 0.72 | **1.73** |
| 0.6 s more | 0.56 | 0.72 |
| 30% take 1 s more | 0.85 | **1.92** |
| One every 30 ms | 1.06 | 1.02 |
| One every 100 ms | **2.95** | **3.00** |

The worst node is the one that is just quick enough. A slice counts as stalled after 0.3 s without progress, and only stalls make a node avoided. One that crawls is hedged only once two thirds of its kind have finished, and its node is not blamed.
That is from reading the rules, not from a trace. The next thing to try is to count a slice that a hedge has overtaken against its node.

## Left out

- The same patch had one rule of hedging in place of ours. It would lose the rule that a hedge which only repeats the first reads does not renew the patience, which ended a hang.
- A scan's slice does not move as soon as its node is out. It may be a relay of 70 workers, and a hiccup of 0.1 s is not worth repeating that.
- One long round trip is not a slow link. A node that failed `/readyz` for each hiccup would leave the balancer when the cluster is busiest.
