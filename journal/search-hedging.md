# Slices, stragglers and relays

**Problem.** With 5,000 workers, some are dead or paused in every query. The answer must be exact, in at most twice the
healthy time, for at most 10% more requests, and a store that is slow for everyone must see no storm.

## Design

- **A slice's outcome is all or nothing.** The other option, streaming each piece and tracking which attempt gave it,
  was not built: merged aggregates cannot be taken apart again. Slices are small instead, and an outcome hands back
  what it did not do. Accepting one attempt is then a single map removal.
- **One scatter serves coordinator and relay**, so a relay hedges its own workers and merges their outcomes.
- **Three signals.** A silent node (0.4 s) is replaced outside the budget. A worker with no progress (0.3 s) and one that
  is merely late (1.5 times the 75th percentile) are hedged within it. Each threshold rises with what is usual.
- **Time is counted in the parent's ticks.** A parent that was paused, or held up by a slow reader, does not blame its
  children. The deadline is 30 s without progress, so it never cuts a long scan.

## Measured

0.5% of the workers killed and 2% paused, S3-like latency. The real runs shared a 32-core machine at a load of 60 to 100,
and were made before the last two changes below.

| Run | Healthy | Faults, hedged | Faults, not hedged |
|---|---|---|---|
| Simulated time, 144 nodes, 5,033 workers | 0.25 s, 5,110 requests | 0.43 s, at most 5,193 requests, exact | partial after 60 s |
| Real processes, 16 nodes, 1,000 asked for and about 720 used; median of 7 | 0.53 s, 2,043 requests | 0.69 s, 2,021 requests, exact | partial after 30 s |
| Real processes, 80 nodes, 5,000 asked for and about 3,700 used; median of 5 | 0.63 s, 7,857 requests | 0.73 s, 7,249 requests, exact | partial after 30 s |

Fewer processes than slices answer because early finishers are reused. The slowest healthy run on 80 nodes took 9.7 s
and the slowest faulty one 2.1 s; the cause was not established. Requests are as the workers reported them, so those of
a worker stopped within 50 ms are missing, and the retries inside the S3 client are not counted.

A year's shape, 5,000 segments and 10,000 lines on 128 nodes, nine hunts 25 ms apart, 1% errors and 0.1% stalls of 3 s:
0.71 to 0.86 s, median 0.78 s, in simulated time where computing is free and blocks are tiny. That missed the
0.7 s median. We blamed the slowest requests, but the gain was in the rounds: see [search-load.md](search-load.md). With real processes (16 nodes on the one machine, 7,077 segments, 1% errors) an absent address took 0.53 to 0.87 s,
1,000 lines 1.2 s, and the newest 1,000 of 100,000 lines 0.55 s after probing 119 segments. The coordinating node used
46 to 190 ms of CPU a hunt.

## Stopped workers are their node's business

A parent cannot tell a stopped worker from one that waits for the store, so it waits 0.3 s, and a relay's budget may not cover all of its own. The node can tell:
a worker beats every 30 ms, and one that misses its beats while the kernel says that it is not runnable is stuck. The node kills it and starts the slice again.
Beats alone would not do, since on a busy core a healthy worker is silent for as long.

| 870 simulated nodes of one core, 5,000 workers | Wait, s |
|---|---|
| Healthy, 4 runs | 0.26 to 0.35 |
| 0.5% killed and 2% paused, hedges alone, 8 runs | 0.36 to 0.66; 0.88 in an earlier run |
| The same, and nodes replace stuck workers | 0.34 to 0.38 |
| 5% of the nodes silent, beside 11 other hunts, 1 run | 1.15 |

With real processes, 3 nodes and about 53 workers a hunt, stopping 4% of the workers every 0.5 s took 40 hunts from a median of 256 ms to 272 ms, and the slowest from 392 to 469.
Without faults no slice was started again, on a busy machine. A worker that spins is still left to the hedge.

## Width

- **Groups moved.** They were every n-th member in order of address, so one loss changed nearly all of them, just when hunts could least afford new connections. They are now runs in order of
  hash, and a power of two in number. After a loss of 5% of 1,000 nodes, over 80% of a node's connections are on average still of use. A node opens them ahead of need, since one of 1,000 seldom coordinates.
- **5,000 workers were 1,900.** On 242 machines, reads started as probes came back, and early finishers were reused. A query that sets its width now starts its reads together.
- **A relay answers when its slowest worker does**, and until then all its workers count as busy. Wide scans kept 47 to 51% of the CPUs busy, and now send twice as many slices. A core also runs four of
  them in place of three. The two were not measured apart.

## What failed

- **A deadlock.** Waiting in a node's queue counts as progress. Paused workers held all the slots, their hedges waited for
  those slots, and so the deadline never came. A test with a third of the workers failing hung, then passed after an unrelated
  change; a test made for the purpose reproduced this deadlock. A silent worker now gives up its slot after a second.
- **A deadline that kept moving.** Each new attempt's first report counted as progress. Against a store that hung, the
  answer took 160 s instead of about 30.
- **Fan-out used up by small relays.** Each batch of probe results took the square root of its own size in relays, which
  filled the 100 slices at 3,541 of 5,000 workers. A relay's width now follows the query's whole width.
- **Dead idle workers** would each have counted as a crash of the slice they were given, and six would have called a
  healthy block poisoned. Found by reading; they are now discarded when taken.
- **A budget for each relay.** Every relay could hedge one late slice at once, although such a slice mostly waits for one
  request that is hedged already. A year hunt made up to 22,151 requests for 20,000 needed and took up to 1.16 s. With
  no advance for late slices: 21,487 and 0.86 s. We first blamed hedging of whole relays, and giving those more time
  changed nothing in this test.
