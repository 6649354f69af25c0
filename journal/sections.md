# Making one hit cheap

## The problem

A posting named a block of 1 MiB, so each hit cost 125 KB of gzip and half a millisecond of inflating. A cold hunt with 20
hits read 2.7 MB against a target of 1.05, and inflating and matching were most of its processor time. The index was 2.78% of
the logs and had to stay under 3%.

Sizes are per cent of a 16 GB generated corpus. Those from `examples/measure.rs` are of seed 1. Times are from a busy Zen 5 unless
it says otherwise.

## Options

| Option, from `measure` | Index | Block table and windows | Log bytes read for 20 hits, MB |
|---|--:|--:|--:|
| Format 1 | 2.75 | 0.24 | 2.5 |
| `--block-bytes` 512 KiB | 3.15 | 0.45 | 1.4 |
| 384 KiB | 3.42 | 0.62 | 1.0 |
| 256 KiB | 3.74 | 0.83 | 0.8 |
| Sections, as first built | 3.07 | 0.40 | 0.74 |
| **Sections, with the savings below** | 2.97 | 0.36 | 0.78 |

We had expected small blocks to swell the lists. They do less than we feared, and over half of their cost is windows. So the design
keeps the two apart. Three bits in a posting name an eighth of the block and cost 0.035% a bit. A further window costs about 0.15%. A reader
enters at the nearest window and stops at the end of the section, so bits shorten the end for little, and only the start needs windows.

The tokeniser passes on a chunk of text only the first time that a block has it, so it did not know where else a term stood. At the end of a
section it now forgets just the chunks that may hold an identifier. Addresses were seen on every line already. Domains and words would need
nearly every chunk forgotten, so they read whole blocks until [chunks were tokenised late](line-cpu.md).

A narrowed block is an ordinary `BlockInfo` with fewer records. Nothing after the block table knows of sections, which is why cursors,
ordering, counts and sweeps needed no change.

## Windows

From the `reading` example, on 637 MB of the corpus. A hit is log bytes and sidecar.

| Entries | Windows | A hit, KB | Opening it, ms |
|---|--:|--:|--:|
| Format 1: one, unused bytes blanked | 0.223 | 106 | 0.42 |
| One, only the used bytes | 0.186 | 64 | 0.16 |
| One for each 64 KB of gzip | 0.284 | 45 | 0.11 |
| 52 KB | 0.322 | 38 | 0.10 |
| 40 KB | 0.360 | 36 | 0.09 |
| 26 KB | 0.531 | 29 | 0.08 |
| **By the root of the block's compressed share** | 0.306 | 38 | 0.10 |

Finding the used bytes by inflating twice would have been too slow for two or three windows a block. `codec/matches.rs` walks the symbols
of the first 32 KiB instead. The reader does the same, so no positions are stored, and a block's windows are packed together. The bytes are in the order
of their first use, since a reader may have fetched less of the stream than the writer saw. The walk made reopening whole blocks 6% slower, until a scan took
each window from the block before it (2,324 MB/s, against 2,283 in format 1).

zstd's level 6 saves 9% of the windows and level 3 saves 3%, but level 3 took 2% of all indexing, presumably in its large tables. Its strategy
with small tables saves 2%. GNU gzip's files do as well as the generator's: 34 KB a hit against 94, on 189 MB recompressed. On 88 MB of real Zeek
logs, many of them small, a hit is 33 KB against 63, and the index 2.68% against 2.59%.

## Winning bytes back

A real node on seed 77 made 2.78% in format 1, and 3.10% with sections as first built.

| Change | Saves | Costs |
|---|--:|---|
| 1% of slack between frames in place of 2% | 0.02 | A lookup reads 8 KB, not 6 |
| One section of one block has the shortest code | 0.02 | |
| A merge puts inputs of the same sources together | 0.04 to 0.06 | Nothing, but it helps only where inputs differ, as in a backfill |
| Fewer windows in blocks that compress badly | 0.04 | 3 KB a hit |
| Frames of 512 entries, not 256 | 0.01 | A lookup reads 9 to 11 KB |
| The likeliest choices of the interpolative code get its short codes | 0.02 | A second decoder for format 1 |
| An address's last time is stored as a duration | 0.01 | |
| Windows packed a little harder | 0.01 | |

We did not shorten fingerprints: a bit saves 0.026% and doubles a year's false blocks. Nor did we drop the times of addresses seen once, which are 0.16%:
every merged list that took in such an entry would lose its times too. Sorting all of a merged segment's blocks by source should gain more than sorting
its inputs, but every list would need sorting again.

A hit's window in the block table was 13 KB, a quarter of what was left. Frames of 5 MiB of logs, padded further, made it 4.5 KB. Frames of 3.5 MiB were no better.

## Result

`spoor-lab bench` on a new seed (4242), 12 busy vCPUs. Processor times also gain from other work of the same release, such as doing small slices in the node.

| | 0.1.0 | Format 2 |
|---|--:|--:|
| Index | 2.75 | 2.88 |
| 20 hits, IPv4: MB, CPU ms, requests | 2.70, 64, 52 | 0.91, 24, 59 |
| Hash | 2.68, 64, 53 | 0.88, 26, 60 |
| Key ID | 2.17, 64, 48 | 0.82, 20, 55 |
| Domain | 2.64, 64, 51 | 2.57, 38, 56 |
| 10,000 hits: MB, CPU s, requests | 961, 12.3, 8,869 | 447, 5.9, 11,944 |

The index was 2.98% on another corpus, and a hunt for a hash read 1.09 MB on a third, so both margins are thin. Requests rose: the block table is
larger, so fewer hits share a read of it. A hit still takes three. Putting the sidecar beside its row would save one, but rows are found by
interpolation and sidecars vary from nothing to several kilobytes by source, so we judged that the window would be tens of kilobytes, and did not build it. That was [wrong](hits.md).

On an idle machine, sections made the pass over the logs 5% slower (4.53 to 4.76 ns a byte) and all of indexing 2%, which is within the spread of the runs.

## Testing

The seeded test that the index never offers too little now counts lines, not blocks. Another reads the sections offered from gzip and plain files, and
caught both faults that we planted: long chunks not forgotten, and sections not moved when a merge drops blocks. An index of 1 GB that 0.1.0 built gave the
same 106,200 lines and the same sweep under 0.1.0, under this release, and after merging with format 2.

## Merging and building

With 97 inputs, over half of a merge went on the tournament and on decoding entries, most of which hold one block. Keys of up to 40 bits now play as one
word with their input. A short list is coded by one loop over a table, since recursion mispredicted a branch for every number or two. Building gathers
addresses in a loop of their own, where two cache misses for each had been a fifth of its time.

| ns for a byte of logs | Format 1 | Format 2 as first built | Now |
|---|--:|--:|--:|
| Merging, busy Zen 5, single runs | | 0.92 | 0.45 to 0.91 |
| Merging 101 inputs, idle machine, median of three | 0.84 | | 0.66 |
| Building, likewise | 0.65 | | 0.65 |

The first local run said that merging had halved, and we believed it. On a quiet machine it is a fifth quicker than format 1, and building only pays for its
sections. **The aim was to halve both.** What is left is mostly the number of entries: fresh segments of 165 MB have over a million each, most of them grams
seen once. Loading each input's next keys and bytes early changed nothing that we could measure (0.58 to 0.66 against 0.62 to 0.67).
We expect more from larger fresh segments than from quicker code.

## Huge segments

Ten thousand hits in a segment of terabytes lie one to a zone, and each zone was a piece of its own, which decoded the segment's layout again. Small zones
now share a piece. A sweep of 10,000 indicators still makes 10,000 lookups a segment: their keys lie megabytes apart, so no reader can join them, and only
fewer, larger segments would help.
