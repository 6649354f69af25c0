# The hunt on twelve machines

## The questions

One machine holds five nodes, which take all of Harborline's hunts on 20 cores and five twelfths of its files. It leaves these open:

1. Does a hunt of 10,000 lines spread over 48 cores? It takes 1.4 s on 20, and it sets the p99.
2. Do twelve nodes' fresh segments, at 1 GB a second, keep the p99 under 1 s?
3. What do a real partition and a real slow link cost? On one machine a proxy imitates them.

Twelve nodes of 4 vCPUs are the size that the targets name. Each gets a store machine of its own, so that the store is not what is measured, and three more machines make the load.

The first run left a fourth, for two machines: where are its packets lost, in the machines or between them?
And a fifth: do the [remedies](giving-way.md) that work against one short queue on one machine work against twelve real ones?
The last is the first three again, for the release and beside 0.3.0, with the logs kept off those links.

## With the store on other machines

64 GB stand for the year. The machines are virtual, and reach each other through tunnels that run on their own cores. One lost nearly as much time to its host as it computed.

| p50; p99, in seconds | Hunts | All | Nothing found | 1,000 lines | 10,000 lines | Alerts: p99 |
|---|--:|--:|--:|--:|--:|--:|
| 96ac8f7f, only large hunts | 18 | | | | 1.14; 1.3 | |
| The peak | 1,280 | 0.26; 1.8 | 0.18; 0.50 | 0.94; 2.1 | 2.5; 2.8 | 6.7 |
| No scans or sweep, and twice the largest hunts | 380 | 0.23; 2.6 | 0.17; 0.49 | 0.80; 1.1 | 2.5; 3.2 | 5.8 |
| Other machines: only large hunts, with the remedies | 12 | | | | 0.91; 1.3 | |
| The peak with twice the largest hunts, with them | 400 | 0.28; 2.1 | 0.20; 0.82 | 1.0; 1.8 | 2.1; 2.6 | 7.2 |
| The same without them | 400 | 0.30; 2.6 | 0.21; 0.61 | 1.3; 2.3 | 2.5; 4.8 | 9.0 |

A large hunt does spread: a profile of all machines shows each node busy for 0.3 to 0.6 s, on two to three cores. The rest of the wait is for a few reads. With no latency at the store it still took 1 s.

Two machines showed why. A tunnel carries 240 MB/s. Of 1.5 GB that went into it in bursts, 1.2 came out, while the kernels dropped 48 packets. `curl` alone needed 0.55 to 1.14 s for one node's
part of the hunt, 1,320 reads of 45 KB at 30 ms, with no step waiting for another. At the peak, 3 of 40 connections lost their SYN. So these figures are those of a narrow link that loses packets.

Two further variants were lost to our script, which stopped the nodes before the load had ended.

## With the logs beside the nodes

Each node had four of eight vCPUs, and the store's gateway the other four, so only the index and fresh files crossed a tunnel. This flatters a real link, as the first layout slanders it. The build is 1e8caae8.

With nothing else running, 15 hunts of 10,000 lines took 0.49 s at the median and 0.80 at most, with 14,800 requests and 432 MB. Four hunts with `bucket_limit` at 5,500 were not throttled, so they say nothing of a new bucket.

**The run with faults had no latency or errors at the store, by our mistake**, and the scans then overloaded its shards. It shows only that 1,280 hunts and 10,400 alerts were right while a node was paused, slowed or killed,
or the leader cut off. Hunts had a p99 of 0.7 to 1.6 s under those faults, and alerts of 2.9 to 6.0.
