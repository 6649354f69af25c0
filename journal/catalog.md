# The catalog: a log of our own, or SlateDB

## The problem

The catalog orders every commit, holds a ledger of 730 million files a year, and must give each search a
snapshot with every acknowledged commit, even when the leader is a paused zombie. A hunt has 0.7 s at the
median and 5 s while machines fail, so it cannot wait for an election or one slow write.

The starting design was SlateDB under our own state machine. An earlier trial had found that its fencing
held, but also that a fenced instance serves stale reads, that a predecessor's fast clock blocks takeover,
and that its log writes are serial. So every snapshot would have had to go through the leader, and wait there.

## Options

**A. SlateDB 0.18.0**, with a 5 ms flush timer and zstd (`experiments/slatedb-catalog`).

**B. One head object, replaced by compare-and-swap.** It holds the newest commits and names immutable log
chunks, a checkpoint and sorted ledger runs. The swap is the fence, and reading the head is the confirmation.

Both ran in real time on the same in-memory store: log-normal latency (GET p50 26 ms, PUT 62 ms, p99 3.2
times that), 80 MB/s a request, 1% errors, half of the failed writes applied anyway. Each row is one run
of 120 s, open-loop, ten files and a segment a commit, on a machine busy with other work. A made blind
writes; B also looked each file up. Neither was run on real S3.

| Commit, p50 / p99 ms | A | B |
|---|---|---|
| 2 a second | 69 / 284 | 65 / 183 |
| 23 a second | 116 / 396 | 109 / 287 |
| 250 a second | 115 / 343 | 120 / 300 |
| 23 a second, 0.5% of requests stalling for 5 s | 138 / 4,965 | 110 / 278 |
| PUTs a second at 23 commits a second | 12.9 | 16.1 |
| From a fresh process to its first commit, after the leader died | 1,857 (median of 20; 460 commits held) | 340 (one run; 100 million files held) |

On a healthy store they are level. B wins on stalls because a head can be sent twice: every head is
unique, so at most one copy applies, and a writer that gets an error reads the head back to see whose it is.

## Confirming a snapshot

Both ways were run on B, in simulated time, 2,000 or more confirmations each. Through the leader means an
empty transaction, which shares a write if there is one and otherwise costs the leader one read.

| p50 / p99 ms | Through the leader | Against the bucket | Bytes read |
|---|---|---|---|
| Idle | 32 / 141 | 27 / 81 | 0.3 KB |
| 23 commits a second | 109 / 270 | 27 / 81 | 11 KB |
| 250 commits a second | 112 / 267 | 28 / 81 | 77 KB |
| The 5 s after the leader is paused | 745 / 3,207 | 27 / 85 | |

Against the bucket took 1.08 to 1.09 GETs, hedges, retries and the node's own health checks included. It
stays at one read on a busy catalog because the head keeps its last six groups even after a chunk has them.
This table decided it: A has no equivalent of the middle column.

## The ledger

The cost of B is an LSM tree of our own. It is small because rows arrive only through checkpoints, and only
the leader compacts. Runs have 32 KB zstd blocks and a Bloom filter for every 64 blocks, read on demand.
The leader reads a request's rows before the request queues, so a cold lookup delays nobody else.

Loaded with 100 million files by real commits (store latency off, 73,000 files a second), with 98-byte
keys in 200 sources, 5,000 live segments and the default 256 MB cache:

| | |
|---|---|
| Stored | 88 bytes a file, in 410 objects; 8.2 times that was written, heads and chunks included |
| Commit, 23 a second of 10 files, from a cold cache | p50 116 ms, p99 301 ms |
| Commit, 10 a second of 500 files | p50 190 ms, p99 402 ms |
| Lookups of new files, 256 in flight | 58,000 a second, 0.008 GETs each |
| Absent keys of any date | 20,700 a second, 0.26 GETs each |
| Present keys of any date | 6,200 a second, 1.33 GETs each |
| Scan of one source / of eight at once | 0.92 / 6.1 million files a second, about 160 GETs a million |
| An empty node is ready | 134 ms |
| Leader killed, to the next commit | 2.98 s |

Extrapolated to 730 million files: 64 GB, and a full reconciliation in two minutes for 120,000 GETs.
The earlier SlateDB trial stored 19 bytes an entry, but with 8-byte values; a row here also has an ETag, two
random IDs, sizes and times, so the two do not compare. At 100 million keys the filters already outgrow the
cache, which is the 0.26 above. Keys that are random from their first byte would make every lookup that
kind, and worse at 730 million; that was not measured.

## What went wrong

- A checkpoint first shared its name with the run written beside it, so it was never deleted while the run
  lived. A test that damages each object in turn found one that nothing read.
- Reads of the ledger had a deadline. A scan whose consumer paused left its read-ahead unpolled, and failed
  on resuming although the store was well.
- Requests were going to be remembered in the snapshot, which would have grown every checkpoint. They are
  ledger rows keyed by the sender's last known commit, so a fresh request is checked in memory.
- Remembering only successes is not enough. A request can be refused on its second sending, and its delayed
  first copy can succeed later, after the caller was told that nothing happened.
