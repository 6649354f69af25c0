# Segment format 4: finer sections, and keys of 50 bits

## The problem

A hunt for a name read whole blocks, and one for an address an eighth of a block and the way to it. [Sixteen sections](line-bytes.md) and [sections for names](line-cpu.md) had been built
with no thought for a cluster in which nodes of 0.4.0 still run. And 110 PB hold 3.1 × 10^14 rare terms†, so an absent hash shares its 46 bits with 4.4 sections†. † is calculated.

## What each change gains by itself

From the `measure` example, with [switches](../experiments/segment-format-4/README.md). Each row adds to the one above. *Generated* is 1 GB of seed 7311 in one merged segment, with 40 hunts of 20 lines for each kind.
*Real* is the 126 MB of public samples, gzipped, with 200 addresses, domains and hashes that stand at most 20 times in its files of over 1 MiB. A hit is a block that is offered. The index has no prints here.

| | Index, % of the logs: generated; real | Log KB for a hit of an address | Of a hash | Of a domain |
|---|--:|--:|--:|--:|
| Format 3, as under cluster format 5 | 4.94; 3.21 | 38.7; 32.1 | 37.7; 46.9 | 124; 90.6 |
| Three or four entries a block | 5.09; 3.26 | 30.2; 26.5 | 29.2; 40.6 | 124; 90.3 |
| Sixteen sections | 5.14; 3.30 | 25.8; 22.0 | 25.1; 36.5 | 124; 90.2 |
| Sections for names | 5.28; 3.36 | The same | The same | 25.2; 29.8 |
| **Keys of 50 bits** | 5.53; 3.43 | The same | The same | The same |

From the second row to the last, the text that a hit gives the matcher fell from 132 to 68 KB for a generated address, and from 999 to 70 KB for a domain. Opening it took 239 and 191 µs, and 910 and 177.
Those times are single runs without LTO at a load of about 60 on 32 cores. The third row's took 195 and 868.

**The new tokeniser is no faster.** What its sieve and its quicker comparisons save, the sections and the wider keys spend. These are CPU seconds of the whole example, with merging. Release builds of the second and
the last row ran at once on one core of a Zen 4, at a load of about 60.

| | Before | After |
|---|--:|--:|
| Generated | 9.82, 10.60, 9.09 | 10.02, 10.68, 9.12 |
| Real | 1.76, 1.92, 1.76 | 1.75, 1.90, 1.80 |

Its profile is flat. The hottest instruction, with 2.6%, is the load from the cache of chunks, on which [prefetching and other sizes](tokenising.md) had already gained nothing.

## Wider keys

| Option | Verdict |
|---|---|
| A third generation, with the top 50 bits of each hash | The plan. Old and new segments could never merge or share a router, and each query would be planned three times |
| The same, with old keys padded in a merge | A name's lowest bit says whether it stands alone, so its old key is no prefix of its new one |
| **The old key and then a tail of 4 bits, in which 0 means unknown** | Built. Both kinds sort alike, so a merge only shifts keys, and the planner and upkeep's policies are unchanged |

A tail has 15 values and not 16, so an absent hash meets 0.29 sections† at 110 PB. A merge that takes in an old segment pays four bits for each of its keys and gains nothing for them. Only merges around an upgrade do.
The tails took 0.24% of the generated logs, where 0.14† had been expected of a year: in 1 GB most terms are in one block.

A term and its place no longer fit the word that is sorted. Fewer bits for places would have cut a segment at 16,384 files. The first pass of the sort already parts words by their top bits, so the first four are not stored.

## Keeping format 3 as it was

A block's edition decides, so no caller has a format to pass or forget: only the sixth reading makes format 4, and a merge makes it only of format 4.

We had meant to keep both tokenisers. But an old block's eight sections can count as the eighths of a new one. A range could span four eighths and in format 3 five, so it now spans five in both: the 30 ranges still fit 5 bits.

Under the fifth reading, all eight segments of the generated logs had the same bytes as before the change. So had 37 of the 38 real files of over 20 KB. A block gives grams only for its first 64 KiB of long tokens, and samples after that.
Repeats count towards that whenever a tokeniser's cache lets them through, and the two caches differ.

We had first only assumed that cause. Both releases' crates were then linked into one program. Of 77 real files, only one capture of Windows events differed: 0.4.0 passed the allowance in it, and this
release does not. With the allowance lifted in both, the bytes are equal. A query asks for grams or samples alike, so it does not matter which tokens got which.
Each release was asked, in the other's segments, for whole long tokens and their starts, ends and middles: 41,745 queries in the real files, and 23,500 in a made file that passes the allowances in both. Neither missed a line.

A set of sections is sent as the one byte of 0.4.0 if it names only the first eight.

One node of 0.4.0 and one of this release indexed 40 MB together, and each answered 36 hunts with the planted number of lines. So did 72 hunts once both were upgraded and 40 MB more had landed. That was one run.

## What it costs old segments

An old section is taken for a sixteenth of its block where a search estimates its bytes, so such a hunt seems half as large as it is. After a merge with format 4, a range of old sections may be read with one more at each end.
