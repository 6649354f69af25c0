# Large hunts on a link with a short queue

## The problem

On [twelve machines](twelve-machines.md) a hunt of 10,000 lines took 2.5 s at the peak, with 0.1 s of work for each core. On one machine, with fewer than half the cores, it took 1.4 s.
The difference was the network. Each link carried 240 MB/s, and dropped a fifth of a burst's bytes. A lost reply costs 200 ms or more, and a hunt waits for the slowest of 15,000 reads.

Two of our mechanisms were blind to that. The scans' window follows the wait for a first byte, and a short queue drops packets before it delays them. The hedger took a read for late
at the 95th percentile of recent ones, so once a twentieth were lost it took the loss for the usual; and it had saved only 20 hedges.

## Trials

One node of four cores takes a twelfth of the files, two scans and a sweep. A hunt of 1,000 lines gives it about what 10,000 give each of twelve. The loopback of its network namespace has
`tbf rate 2gbit burst 512k limit 2m`. A run is 28 s, with 17 such hunts. The [switches](../experiments/hedging/README.md) apply to 7d60de8e.

| Each alone | p50, ms | p90 | Requests | A scan, s |
|---|--:|--:|--:|--:|
| Before | 1,115, 1,151, 1,180 | 1,371, 1,508, 1,782 | 2,570–2,630 | 29–33 |
| Scans start no read while the node has a large hunt's slice | 724, 823 | 1,199, 1,135 | 2,570 | 35, 40 |
| Hedge at three medians, with savings of 200 | 856, 883 | 1,137, 1,316 | 2,710, 2,820 | 31, 32 |
| **Both** | 637, 608 | 807, 723 | 2,570, 2,630 | 32, 32 |
| The scans' window also heeds the p90 | 971 | 1,448 | 2,570 | 32 |
| Half as many requests at once | 995 | 1,351 | 2,600 | 42 |
| Ready connections for large hunts | 1,280 | 1,697 | 2,600 | 31 |
| A second SYN after 100 ms | 1,247 | 2,279 | 2,660 | 30 |
| Large hunts at niceness 0, not 4 | 1,387 | 2,099 | 2,720 | 31 |
| Both, and all the rest but fewer requests | 601 | 778 | 2,620 | 35 |

The third figure of the first row is from a run of 24 s with 11 hunts. The floor is the same hunt with no files landing, no scans and no limit on the link: 436 ms.
We kept the two that gain by themselves. With no limit on the link they change little (544 before; 522, 480 and 492 after), and the sweep went from 10–12 s to 11–13.
Endless large hunts hold scans for half of the time, and no longer.

**Niceness is a real trade-off.** With both changes and no limit on the link, niceness 0 gives 451, 483 and 445. But when large hunts overload the node, alerts then have a p99 of 10.4 s, against 4.2.
That is too much for 40 ms, so it stays 4.

## Wrong guesses

The wait grew by 0.8 ms for each request of a node, which looked like the pacer's 1,000 a second. It was the same with no errors and no latency. Then we blamed indexing's share of the
processor, which on one machine costs only 70 ms.

**The twelve machines gained much less than this imitation of them**: 2.5 s became 2.1. Their links between nodes and between the store's shards lose packets too, and a hedge goes to the same shard.

## Who has the processor during a large hunt

Each thread's `schedstat` was read every 80 ms through one run of `spoor-lab peak` on three nodes. The machine had a load of 86 on 32 cores, so only the ratios count.
While a node's large-hunt threads had work, they ran on 0.53 cores, fresh indexing on 0.76, the main runtime on 0.35, and scans and sweeps on 0.08, down from 0.27.
So scans do give way, and a large hunt now competes with indexing, whose niceness is only one step higher. Threads of niceness 0 for as long as large hunts take under half of the time would avoid the trade-off above. That is not built.

In a profile of an idle cluster, 92% of such a hunt's CPU was on the large-hunt threads and 5% on the coordinator's. The first hunt on cold connections sent 836 hedges for 4,850 reads, and later ones 25 to 68.
Since then no read is hedged while others wait for a connection.
