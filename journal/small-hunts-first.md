# Small hunts first

**Problem.** Three things let other work decide what a small hunt costs. While a bucket throttled, a hunt of 20 lines took 2 to 14 s beside a large one, against
0.05 s alone, since both waited in one queue. Requests waited for connections in order of arrival too. And hedges were paid for by the node, so
nothing bounded one hunt's: under a late store the dearest sent 415.

All three need to know which hunt a read belongs to, and none needs its size beforehand. So a hunt's readers share one `ReadCounters`, and a read's *rank* is how many
its hunt has asked for before it. Indexing and alerts have the rank 1,000, and scans and merges the last.

## At a bucket that throttles

Simulated time (`cargo test -p spoor-store --lib small_hunt -- --nocapture`). Each process runs an endless hunt, 256 reads at a time. Forty hunts of 20 reads come 0.7 s apart.
A reply takes 15 to 50 ms, and the bucket allows a burst of one second. The seconds are the median and the longest of the forty. Alone, all take 0.05.

| Processes; limit | 1; 100 | 1; 500 | 4; 2,000 | 12; 5,500 | Verdict |
|---|--:|--:|--:|--:|---|
| In order of arrival | 4.70; 9.76 | 0.79; 1.75 | 1.30; 6.77 | 0.99; 5.64 | |
| By rank, and one turn in 8 by age | 0.26; 0.60 | 0.15; 0.53 | 0.24; 0.74 | 0.23; 0.93 | A flood of small hunts slows all else 9 times |
| By rank, and one in 4 by age | 0.34; 0.65 | 0.13; 0.59 | 0.27; 1.92 | 0.22; 0.91 | Kept, but not enough |
| Small hunts borrow up to 32 turns | 0.05; 3.25 | 0.05; 0.21 | 0.05; 0.20 | 0.05; 0.19 | The flood slows all else 48 times |
| The same, up to half of the rate | 0.12; 21.7 | 0.05; 3.12 | 0.05; 1.60 | 0.05; 0.11 | At 100, only 27% of the limit is used |
| And a refused loan does not lower the rate | 0.10; 1.08 | 0.05; 5.23 | 0.05; 1.54 | 0.05; 0.15 | At 500, only 69% |
| Keep to 85% of the limit that was found | 0.26; 0.38 | 0.09; 0.14 | 0.11; 1.42 | not finished | Large hunts take up to 2.6 times as long, and scans no longer give way |
| A rate of their own, with the usual gain of 0.12 | 0.51; 2.50 | 0.05; 0.31 | 0.05; 0.28 | 0.05; 0.22 | |
| **The same, with 0.16** | **0.29; 1.59** | **0.05; 0.29** | **0.05; 0.19** | **0.05; 0.22** | Chosen. The whole limit is used, and the flood slows all else 3.7 times |
| The same, with 0.25 | 0.33; 1.10 | 0.05; 0.29 | 0.05; 0.28 | 0.05; 0.22 | The flood slows all else 13 times |

I expected the order to be all that was needed. It left three to five times the wait alone, even where 20 reads are 4 ms of the limit. One process's rate is often far below its share,
since a run of refusals cuts it to a quarter, and being first at a low rate is still slow.

Borrowing looked like the answer until the test also printed how much of the limit was used. The loans' refusals had cut the rate so far that the bucket was idle.
[Those designs](../experiments/small-hunts-first/README.md) all tie a small hunt to the large one's rate. So a hunt's first 256 reads now have a pacer of their own.
It is a little bolder, so large hunts on other nodes give way too, as [scans do](throttling.md).

With that, the order by rank matters less. Without it, the flood slows all else 5.1 times and not 3.7, and at a limit of 100 with a burst of 0.1 s the longest wait is 3.0 s and not 0.76.
Forty small hunts at once take 1.21 and 1.34 times their requests, on one process and on three, against 1.18 and 1.31 before.

On a real node at a limit of 100, two small hunts then took 0.41 and 1.43 s (load 220), where they took up to 4.3 and 5.7 s in two runs without ranks. The test that found the problem starts
the large hunt 3 s before, and its first 256 reads count as a small hunt's. Simulated 30 times:

| One process at 100 | Median; longest | A burst's requests: 12 processes at 300; 1 at 20 |
|---|--:|--:|
| As above | 0.38; 1.99 | |
| A hunt that has proved large tries again at the other rate | 0.34; 1.96 | |
| A small hunt's pauses after refusals do not grow | 0.44; 3.49 | |
| **The small hunts' rate stays at 25 a second or more** | **0.36; 1.14** | 1.67; 1.34 |
| At 50 or more | 0.39; 0.73 | 1.81; 1.67 |

So both of my first guesses were wrong: the rate had been cut to a few reads a second. With one rate for all, those bursts take 1.58 and 1.24 times their requests.
The least rate also takes the first column of the table above to 0.30; 0.72, and leaves the others as they are.

**The aim was twice the wait alone. It is met at the median from a limit of 500, and missed in the tail and at 100.** A refused read costs a round trip, and at 100
the reads need 0.2 s of the whole limit once a large hunt has used up the burst. Only leaving part of the limit unused would avoid both.

Trying a refused read again with no pause left the longest waits at 0.26, 0.21 and 0.18 s, for the table's last three columns. Sending two or three copies of each further try made them 0.69, 0.56 and 0.23, or 0.40, 0.30 and 0.18,
since more refusals cut the small hunts' rate. Neither was kept.

## At the connections

A pool has no limit on its connections, but opens only 32 at a time, so a burst queues. It now uses the same order, and the catalog's requests and all writes go first.
With 32 connections that answer in 30 ms, 20 reads that come after 500 others take 50 ms and not 500, and those others 510 and not 480
(`a_small_hunt_does_not_queue_behind_a_burst_of_other_reads`). Scans and sweeps in worker processes never shared a pool with hunts.

## Hedges

A hunt may hedge 4 reads and a sixth of them all, in each process. Those that are far overdue may go on to 8 and a fifth, or the ordinary tail could use up what a stalled read needs.
Simulated: hunts of 40 reads and then 20, at S3's latency with 1% errors and 0.2% stalls of 1 s. In a late spell, the store takes five times as long.

| p50; p99 | Steady: ms | Hedges | In a late spell: ms | Hedges |
|---|--:|--:|--:|--:|
| No cap | 135; 187 | 9; 17 | 619; 1,589 | 51; 62 |
| With it | 135; 188 | 9; 14 | 746; 1,817 | 20; 20 |

So it costs nothing while the store is steady. In a spell it saves three fifths of the hedges and costs a fifth more time, in a model where further requests slow nobody.
The first hunt of 10,000 lines on cold connections still sent 836 hedges for 4,850 reads, where later ones sent 25 to 68. Its reads were late because they waited for a
connection. So none is hedged while more wait than the pool is opening.

A retry follows a failure, not a delay. The only other request that a delay causes is a scout's, one in 3 s for each pool.
