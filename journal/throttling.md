# A bucket that throttles

**Problem.** A new bucket allows 5,500 reads a second in all. 0.2.0 retried a 503 after fixed pauses and gave up after
two seconds; in the indexer and in merges the library retried beneath that too, for 30 tries a read. The stand-in never
showed it, since its limit was per two-character prefix. With `--bucket-limit`, forty hunts at once made up to 9.5 times
the requests and up to 36 came back partial. The target: no partial answer, at most 1.5 times the requests over all
nodes, and hunts before scans and merges.

## Options

Only the last was built. The others were reasoned about.

| Option | Fault |
|---|---|
| Backoff with jitter, for each request | With N waiting, the bucket is still offered N a pause. It spreads the retries and does not bound them |
| A cluster-wide budget, shared out by the leader | The limit is unknown and moves, others use the bucket too, and a burst is over before a share arrives |
| Halve on a refusal, add a constant a second, as TCP does | Each process adds its own constant, so the share refused grows with the number of processes, which is thousands |
| A number of slots for requests under way | A read-ahead that nobody polls keeps its slot. At one slot, a merge would wait for itself |
| **A rate that each reply multiplies** | Chosen |

An answer multiplies the rate by 1 + g/n and a refusal by 1 − 1/n, where n requests are under way. The rate stands still
when g/(1+g) of the replies are refusals, whatever the limit, the round trip or the number of processes. Hunts use
g = 0.12 and background work 0.03. Both see the same share of refusals, so while hunts hold it at 11%, scans shrink on every
node, and no message is sent. The catalog is exempt, or a leader would lose its lease in a queue of hunts.

A slice that waits for its turn reports progress. Otherwise it would be hedged, which adds requests, and given up after 30 s.

## What went wrong on the way

Simulated: 64 reads at a time in each process, 15 to 50 ms a reply, a burst allowance of 0.1 s (`cargo test -p spoor-store traffic -- --nocapture`).

| Version | Requests, as a multiple | Time, as a multiple of the least |
|---|--:|--:|
| g = 0.25, starting at 8,000 a second | 1.57 at a limit of 20 | |
| Eight refusals in a row cut the rate at once | 1.27 to 1.47 | 1.03 to 1.22 |
| g = 0.12 | 1.15 to 1.43 | 1.03 to 1.34 |
| Starting at 1,000; each answer pays for 1.5 more while the rate is over 500 | 1.12 to 1.37 | 1.03 to 1.97 |
| What an answer pays for falls with the rate | 1.12 to 1.38 | 1.02 to 1.36 |
| A refusal takes back credit (chosen) | 1.12 to 1.32 | 1.00 to 1.19 |

The third version passed the simulation and missed on real processes: 1.41, 1.54 and 1.50 on three nodes. All that is
sent before the first refusal comes back is wasted, and at 8,000 a second that was about 570 requests a process. The
simulation's 64 at a time had hidden it. Hence the slow start. It costs an unthrottled process little: 64 reads at once take
48 ms, 1,000 take 163 ms and 20,000 take 365 ms, simulated.

The fourth version took twice the time at a limit of 500. I guessed that the last refusals of a burst, each with a
small n, were to blame, and smoothing n made it worse (2.31). A trace showed a sawtooth: at the threshold the load jumped fourfold.

Beside 16 background processes, 3 s of hunts take 4.0 s; beside 16 of equal rank, 44 s.

## On real processes

Forty hunts of 20 lines at once, `spoor-lab bench --tls --latency s3 --only bursts`, 4 GB, on a busy machine. The multiple is of
all reads to those not refused. The builds differ in more than this: on three nodes the old one had 165 segments and needed twice the reads.

| | Partial | Multiple | Beside a scan: partial | Multiple |
|---|--:|--:|--:|--:|
| One node, limit 200, before | 0, 0 | 4.0, 7.0 | 4, 34 | 4.9, 9.5 |
| After | 0 | 1.40, 1.22, 1.33 | 0 | 1.17, 1.20, 1.16 |
| Three nodes, limit 300, before | 35, 36, 27 | 4.4, 4.7, 3.9 | 35, 34, 25 | 3.7, 3.6, 3.4 |
| After | 0 | 1.43, 1.45, **1.54** | 0 | 1.24, 1.20, 1.20 |

So slow start alone did not mend the miss, and 400 reads against a limit of 50 took 1.63 times. A burst is still mostly sent before the rate has fallen.
A refusal now also takes back what credit there is. That was only simulated: bursts sent all at once went from 1.38 to 1.73 times
down to 1.25 to 1.51, at no cost where nothing is refused. Beside a scan the hunts took about twice as long as alone, so their priority is far from strict.

## What is left

- A burst that needs one round trip and little more cannot be slowed in time, and can cost up to twice its requests.
- 503s that have nothing to do with load cannot be told from throttling. Up to a few percent they cost little. From
  about a tenth, a process runs a few requests at a time, and scans suffer first.
- The least rate is 2 a second for a node and 0.5 for a scan's worker. Beyond about 2,700 nodes on one new bucket, the share refused would rise.
- Listings and HEADs back off but are not paced.
- Nobody knows how S3 shares out its refusals. The stand-in is a token bucket with a second's burst.

## Uploads

Each upload had a hedger of its own, with a full budget, so a store that took 5 s got 3,775 PUTs for 1,000. A bucket's uploads now share one, and a test holds them under 1,090.

## One loop

Reads, uploads, the start-up probe, the catalog's three calls, STS and the library each retried in their own way. All now use
`Retry`. Its jitter is a hash of the time that has passed, so a simulation still repeats from its seed.

## Among hunts

[Small ones go first](small-hunts-first.md).
