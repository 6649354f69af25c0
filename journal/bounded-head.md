# Ending the loop of the catalog's head

## The problem

Every node read the whole head to confirm a snapshot, and the head holds the last commits. At [the large estate's](large-estate.md#050) rate that is 125 kB, some 200 times a second.
Once those reads fill a link, the leader's writes are slow, each holds more commits, and the head grows. It stalled 36 machines for three minutes. Counting a large read as several had only damped that.

## Provoking it

`cargo test -p spoor-catalog --test catalog side_by_side -- --ignored --nocapture` runs 36 catalogs on simulated time, for 40 s. They commit 200 kB a second and confirm 300 snapshots a second,
with S3's latency and 1% errors, through one link to the store that all requests share equally. Every snapshot is checked against the commits that were acknowledged before it.
Format 6 is the old design, in the same program. Each row is one seed, and a commit gives up after 60 s.

| The link, MB/s | Format 6: commit p50, p99, ms | Confirming | Largest head, kB | Format 7: commit | Confirming | Largest head |
|---|--:|--:|--:|--:|--:|--:|
| 1,000 | 184, 363 | 27, 83 | 140 | 184, 369 | 27, 84 | 124 |
| 40 | 235, 428 | 39, 105 | 140 | 195, 373 | 27, 83 | 124 |
| 20 | **stalls** | 1,000, fails | 2,240 | 200, 387 | 27, 83 | 124 |
| 5 | stalls | 1,341, fails | 401 | 267, 580 | 28, 84 | 131 |
| 2 | stalls | 1,000, fails | 100 | 520, 1,574 | 35, 95 | 131 |
| 1 | stalls | 6,337, fails | 8,141 | 3,700, 7,258 | 62, 129 | 123 |
| 1,000; a third of the nodes hear no peer | 184, 378 | 27, 84 | 132 | 193, 384 | 33, 111 | 131 |
| 20; the same | stalls | 1,000, fails | 1,843 | 214, 529 | 33, 122 | 131 |
| 5; the same | stalls | 1,000, fails | 851 | 2,967, 8,649 | 86, 4,018 | 131 |
| 1,000; a twentieth of the commits' bytes | 131, 305 | 27, 83 | 19 | 131, 299 | 27, 83 | 20 |
| 1,000; five times the commits | 187, 338 | 29, 92 | 663 | **333, 552** | 27, 82 | 124 |

On a wide link the catalog's traffic falls from 25.6 to 2.0 MB a second, and at the calm rate from 1.9 to 0.3. The old design has no slow state: it works at 40 MB/s, and commits nothing at 20.

Real processes do the same. Eight nodes on one machine added eight sources a second, with 10 kB of settings each, beside 32 hunts a second, for 30 s. A proxy gave all requests for the catalog one link.
The old program was a release build and the new one a test build. They ran side by side, once, at a load of about 60. Adding a source is about ten requests to the store in a row.

| The link, MB/s | Before: adding p50, p99, s | Hunts | Largest head seen, kB | Now: adding | Hunts | Largest head seen |
|---|--:|--:|--:|--:|--:|--:|
| 1,000, of which 6.1 were used, and now 0.9 | 1.1, 1.9 | 0.12, 0.31 | 131 | 1.1, 1.6 | 0.12, 0.30 | 62 |
| 4 | 3.8, 6.1 | 0.30, 2.1 | 400 | 1.3, 2.1 | 0.13, 0.35 | 108 |
| 2 | **65, 70**; 192 requests failed | 0.86, 9.3 | 458 | 1.9, 5.6 | 0.15, 0.92 | 116 |

An earlier round, at a load of 140, measured mostly the machine. Adding took 34 s before and 7.6 s now at the median at 4 MB/s, and the test build had the worse p99 at 10 and at 1,000 MB/s: 15.5 against 10.4 s, and 8.4 against 5.6.

## Options

Only the last was built. The first four fail by argument.

| Design | |
|---|---|
| Ask for the ETag alone, and wait for the leader's copy | The leader knows that a head is stored only after reading it back. So about half of all confirmations would wait 45 ms more, and all would depend on the leader |
| Always put commits in chunks, and only their names in the head | Two writes in a row for every commit, at any rate. And a node that sees a new name must still get the chunk |
| Write the chunk and the head at once | A head could then name a chunk that never arrives, and every reader and successor would have to settle that |
| Take fewer commits while the head is full | It bounds the head by capping the catalog at about 128 kB for each two writes |
| **Labels, drafts, and a chunk first only for a head that would be too large** | Chosen |

## The design

- **A label** in the head's first 128 bytes says which head it is. A confirmation reads only that. It lies in a frame that zstd skips, so every release can still open the head, if only to refuse its format.
- **A draft** is the head that the leader is writing. It goes down the feed as the write begins, so it is with a node before the store can show its label. The store alone still says what is committed.
- **One whole read at a time** serves a node that lacks the draft. It races the feed, and keeps its turn until it ends.
- **The stored head has no commit that a chunk has.** The spare ones stay in memory for the feed, and there are now 32 of them.
- **A head that would hold over 128 KiB of commits** waits until they are in a chunk, and then holds none. So slow commits now make the head smaller.

So at most one read of about 128 KiB is under way for each node, beside its hedges, however slow the commits and however many the hunts. With a working feed there is none.
The list of chunks adds up to 6 kB, and more only while checkpoints fail.

## What it costs

- Commits take one more write and its check once about 60 kB arrive during each write: 150 ms at five times the estate's rate.
- A node that no feed reaches takes two or three requests to confirm a changed head, where it took one. Its p99 rises from 84 to 111 ms.
- A leader that can write the head but no chunk commits nothing beyond 128 KiB, and is replaced. Before, its head grew without end.
- Each head is two messages on the feed, of which the second has only an ETag.

## What went wrong

- The feed rested for 250 ms after five seconds of silence. A slow leader's next head, which is its largest, came in that rest, and the followers each fetched it from the store. A silent feed now begins anew at once.
- A chunk that is written before a head must end at a purge. Otherwise it outlives the purge's checkpoint, with the erased commits in it.
- With commits of 1 MB on a link of 2 MB/s, which they fill, leaders are replaced faster than they can write. No bound on the head helps a link that cannot carry the commits themselves.

## What is left

A node that is behind a new checkpoint, and has no feed, reads that whole checkpoint. In the last narrow row those reads are most of the traffic. Keeping some chunks past their checkpoint would end that.
