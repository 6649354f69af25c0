# What the catalog costs a node at the large estate's shape

## The question

The runtime's threads took 12% of [the estate's](large-estate.md#050) full cores, which is half a core on each machine. We guessed that applying commits, copying snapshots and walking sources were much of that. They are not.

## The profile

Six nodes of two cores on one machine held 38,121 segments and 2,015 sources. They took 350 notified files a second, of 20 kB each, and 18 absent hunts. This was a release build from before [the head was bounded](bounded-head.md).
The runtime's threads used 0.14 of a core on an idle follower and 0.37 under that load. The leader, which also planned the merges, used 0.36 and 0.62. The shares are from `perf`, over 25 s, and some overlap.

| Share of the runtime's threads | A follower | The leader |
|---|--:|--:|
| Confirming snapshots, with the commits that this applies | 4.7% | 2.9% |
| Applying commits alone | 2.7% | 1.3% |
| Deciding commits | | 5.5% |
| Walking the sources: for each notification, and after each commit | 2.7%; 1.5% | 1.7%; 2.1% |
| Serving clients, which here is notifications | 13% | 8% |
| Serving other nodes' calls, which is mostly HTTP/2 for each source's reports | 4% | 18% |
| Planning merges and routers | | 20% |

The rest is flat: listings, requests to the store, TLS and the scheduler. A follower spends about 0.02 of a core on the catalog, so there was nothing to cut. A sixth of the sources and files lie on each node here, and a 36th in the estate.
So most of the estate's 12% is probably the bytes of logs and segments, which these small files lack. That was not measured.

## What a scaled-down year hides

Each of those segments names one source. A true one names nearly all 2,000, and the merge policy looked up each of them in the snapshot, for every segment, to see how much had expired.
It did so twice a second on the planner, and for each `status` on any node, on a thread of the runtime. A node of one core has two such threads, which also send its heartbeats.

| One plan for 46,000 segments of 2,000 sources | Before | Now |
|---|--:|--:|
| One retention for all | 3.9 s | 3 ms |
| A tenth of the sources keep far less, so every old segment has lost some | 3.9 s | 0.42 s |

That is `planning_the_large_estate` in `upkeep/tests/policy.rs`, once, in a test build on a loaded machine. It leaves out the walk of the snapshot, which takes about 25 ms either way.
Final segments that have lost nothing are now left out of the plan, which a seeded test shows to change no plan. The others' bounds come from an array, as do those for cold storage.

## What is left

- The planner still walks all segments three times a second, for about 0.1 of a core, and with mixed retentions for far more. Following only the segments that changed would end that. It needs a second, slow look at what changes with time alone.
- The leader's 0.1 of a core for reports grows with the sources. Sending one call for all of a node's sources would cut it.
