# What a hunted line costs once its bytes have arrived

Names, words and MACs now have sections, so a domain costs about what an address does. **An address costs what it did**, and the aim below is missed.
† is calculated, not measured.

## The problem

The aim is under half of 7c251b2's CPU for a line of an address, and under a third for a domain.

The profile is of 36b2d596, built with `--profile tune`, over an index of 32 GB that 7966a361 made: `perf record -e cpu-clock` around
`spoor-lab peak --idle --kinds KIND --hunts 10000:5`. It is one run of each kind on a busy machine (load 48 for domains and 180 for addresses, on 32 cores), so trust
only the larger gaps. The samples include the nodes' start and idle time. The lab, which leaves those out, counted 689 and 1,527 µs.

| µs a line | Address | Domain | Floor† |
|---|--:|--:|--:|
| Inflating | 182 | 520 | 60 |
| The walk that restores the window | 37 | 30 | 5 |
| `find_hidden`'s vector loop, which looks for escapes | 27 | 159 | 13, with the next two |
| `Shape::find`, which looks for the indicator | 12 | 34 | |
| Finding where records end | 11 | 62 | |
| Checksum | 6 | 29 | 6 |
| **Decoding and matching** | **275** | **834** | **84** |
| zstd, for rows and sidecars | 15 | 14 | |
| The allocator and libc | 102 | 152 | |
| Kernel | 131 | 243 | |
| The rest, with HTTP, TLS and the runtime | 284 | 417 | |
| All | 807 | 1,660 | |

The floor is one section of 128 KiB, inflated at 2.2 GB/s and searched at an assumed 10 GB/s.

- **Decoding and matching are a third of an address's line and half of a domain's.** Neither aim can be met here alone, even at no cost.
- **Looking for escapes costs two to five times as much as looking for the indicator.**
- **A domain reads 164 KB of gzip a block, and an address 48 KB** (the `measure` example on 1 GB, ten hunts of 20 lines each). An eighth of a block is 20 KB†,
  so over half of what an address fetches is the way from the entry to its section.

## Sections for names

It needs no new format. Any posting of the Terms table may carry sections, one without them stands for its whole block, and merges mix the two.
Old segments are read as before.

The tokeniser saw a chunk of text only the first time that a block had it ([sections](sections.md)). Now it sees it when the chunk leaves its cache or the block ends,
by which time its first and last sections are known. Chunks wait in one text for each such pair (`terms/pending.rs`), so the emitter's loops still know nothing of sections.
We did not build the other way, of forgetting every chunk at the end of a section, which tokenises each common chunk eight times.

Figures below are from the `measure` example. *Generated* is 1 GB merged into one segment, whose whole index was 5.63% of the logs. *Real* is 33 MB of public samples,
mostly Zeek's, whose index was 1.84%. Both are small, so rare terms weigh more than in a year.

| Log bytes for a hit, KB; three hunts of 20 lines | Address | Hash | Key ID | UUID | Domain |
|---|--:|--:|--:|--:|--:|
| Before | 46 | 45 | 37 | 56 | 157 |
| **Now** | 46 | 45 | 37 | 49 | 51 |

The generator plants no host names, MACs or URLs. For those there is only the seeded test, which holds each of fifteen kinds of indicator to under a third of a block.

From `spoor-lab peak --idle --hunts 10000:2` on 32 GB, with every answer checked: three alternating runs, with nodes and store on six cores at a load of 64 to 100.
7c251b2 is a release build. The others are one build with `--profile tune`, of c2c626d2 with this change, over an index made without it and one made with it.

| | CPU µs a line: address | Domain | A domain's MB read | Its requests a line |
|---|--:|--:|--:|--:|
| 7c251b2 | 612, 547, 616 | 1,175, 1,176, 1,108 | 1,339 | 1.32 |
| Whole blocks for names | 614, 547, 624 | 1,265, 1,274, 1,404 | 1,327 | 1.31 |
| **Sections for names** | 646, 646, 666 | 619, 604, 634 | 548 | 1.43 |

An address reads the same bytes as before. Its gap here did not recur at a load of 60 (557 against 541, one run). A domain's requests rose to an address's.
In one more run the six kinds of indicator cost 551 to 632 µs, except for a domain's 739, in hunts that opened the most connections.

### Where they pay

| Terms with sections | Terms, % of the logs: generated | Real |
|---|--:|--:|
| Long tokens, as before | 2.977 | 0.832 |
| And MACs | 2.983 | |
| And all words, and the prefixes and samples of hashes | 3.008 | 0.853 |
| And names and paths that stand alone | 3.040 | 0.863 |
| **And every chain that ends in a dash** | 3.078 | 0.869 |
| And every one that ends in a dot or a slash | 3.128 | 0.878 |
| And those with spaces or colons | 3.142 | 0.890 |
| And bridges and samples of noise | 3.186 | |

So the index grows by a fiftieth: from 5.63 to 5.74%, and from 1.84 to 1.88%. Words cost far less than we expected, since a list of one section of one block has a shorter code than
one of a whole block. Chains with dashes are for a host such as `web-prod-042.corp.example.com`, whose only chain that stands alone is common.

### What it costs in indexing

Old and new ran together on one core, on three cores at once, at a load of 100 to 200. The figure is the growth of the whole example's CPU time on 1 GB, merging included.

| How a cached chunk's sections are noted | How a term's are joined | Slower by |
|---|---|--:|
| Every hit stores the section, and a miss stores to a spare byte | In the term's earlier entry, found through an index | 2 to 4%, on 144 MB |
| The same | In the filter of recent terms; a new section adds an entry | 3% |
| Every look-up updates the slot's byte of sections | The same | 3 to 4% |
| The section is part of what is compared, so a chunk misses once in each | The same | 2%; 3 to 5% beside the next row |
| **The same** | **And a field's repeated value stores nothing, and the sort mends small disorder by insertion** | 2 to 3%; 0% on the real logs |

We had guessed that one store for each look-up would be free. It made that loop a quarter to a half slower, however its address was chosen. The last three rows also have
a quicker comparison of long chunks and a reading of GUIDs without branches, which the profile puts at about 0.1%.

**The aim was no slower at all.** What is left is mostly the miss in each section. Three more changes, each by itself, gained nothing: admitting chunks without branches,
batches of 8 KiB in place of 2, and letting a common chunk keep its slot against a new one.

## The window

`window::scatter` walks the symbols of the first 32 KiB to learn where the stored bytes belong. We took its cost for wrong guesses about which matches reach the window,
and split it into three loops without those branches, with copies of a fixed size. Opening a section went from 188.5 to 185.5 µs, and on real logs from 121.9 to 121.5
(best of five for each of 1,178 and 233 sections, old and new alternating). That is not worth 40 lines, so it was left out. Its patch is in `experiments/window-walk` of 74140635, and applies to no commit that was kept.

## Not built

| Change | Saves†, µs a line | Why not |
|---|--:|---|
| More entries in a block | Up to 120 | Each further one is 0.15% of the logs, which is more than all of the above, and the index is four fifths of the bill |
| Stop inflating at the line | About 30, and half of the search | The section's checksum would go unchecked |
| Sixteen sections | About 30, and half of the search | A new format, a bit for each posting and longer rows |
| Inflate while restoring the window | Up to 30 | [Our own decoder](gzip-seek-points.md#two-inflaters-not-three) would run to the next deflate block, and is 10 to 23% slower |
| A cheaper first test in `find_hidden` | Under 10 | By itself it takes 16 µs for a section, and the patterns would exist twice |

Inflating from the entry to the section is what keeps a line from the floor, and only index bytes shorten it.
