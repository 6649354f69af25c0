# Speed, end to end

The current figures are in [docs/performance.md](../docs/performance.md), which also describes machines A and B.

## Old against new

The tag `baseline` against `ef0b771`, on 16 GB with a seed that nothing was tuned on (77), alternating, three runs each,
in the order run. The new commit holds all changes of that hour, not only those below.

| Machine A | Old | New |
|---|---|---|
| Indexing, MB/s per core | 91, 88, 94 | 92, 108, 98 |
| With all Sigma rules | 73, 72, 76 | 69, 82, 77 |
| Merged after, s | 22.5, 22.9, 21.1 | 12.0, 11.4, 12.1 |
| Index, % of the logs | 2.65 | 2.79 |
| Cold IPv4 hunt, 20 hits: ms | 121, 127, 126 | 121, 129, 128 |
| The same: CPU ms | 60, 69, 58 | 68, 67, 82 |
| Cold substring hunt, 20 hits: ms | 148, 153, 149 | 131, 124, 121 |
| 10,000 hits: CPU s | 18.7, 17.0, 16.1 | 16.7, 17.2, 17.1 |
| Hunts a second per core, skewed | 57, 59, 62 | 292, 315, 300 |
| The same with no repeats | 57, 61, 62 | 56, 60, 58 |
| Regular expression, MB/s per core | 398, 672, 686 | 637, 708, 707 |
| `count by` | 362, 372, 371 | 359, 406, 405 |
| Busy /8 | 410, 396, 436 | 433, 466, 468 |
| `count by`: % of the stored logs fetched | 107, 112, 113 | 104, 100, 101 |
| Export over HTTP, s | 4.3, 3.0, 2.6 | 2.4, 2.0, 2.0 |

| Machine B, load 45 to 66 | Old | New |
|---|---|---|
| Indexing, MB/s per core | 140, 125, 136 | 165, 153, 159 |
| Regular expression | 724, 736, 818 | 915, 880, 920 |
| `count by` | 621, 576, 626 | 601, 601, 598 |
| Busy /8 | 448, 435, 439 | 556, 613, 604 |

A's host took time from the first pair of runs (about 24 s of waiting for a processor in each, against 1 to 11 s later).
Indexing gained 17% on B. On A, which has no AVX-512, the median gained 8% and the ranges overlap. `count by` and the
10,000-hit hunt did not clearly move. A cold hunt's CPU and the index's size got a little worse. The gain in skewed
traffic is all from remembering answers.

## What the profile showed, and what we did

**Tokenising was 27% of indexing, and over two fifths of that was a few loads from its own caches.** Runs on a busy machine
differed by more than any change could, so [one process](../experiments/tokeniser-caches) gave every block to every variant
in turn. Parsing and terms, in ns a byte:

| Variant | First run | Second run | |
|---|---|---|---|
| As it was | 2.51 | | |
| Prefetch 64 slots, then compare them; every row below has this too | 2.38 | 2.45 | kept |
| Chunk edges by AVX-512 byte compression | | 2.31 | kept |
| No number parse for `1.2.3` | | 2.35 | kept |
| No token cache for tokens with digits | | 2.38 | kept |
| Read all tables through at the start of a block | 2.34 | 2.38 | 2 to 3%, and it would burden tiny blocks |
| Prefetch in the term filter too | 2.38 | | nothing |
| Chunk cache of a half, a quarter | | 2.43, 2.44 | nothing |
| Term filter of half the size | | 2.37 | 3% more terms to sort |

**Recognising log sources was about 8% with no rule saved.** Each JSON record was asked for dozens of fields that it
lacked. One pass over its path signatures now gives a 64-bit mask, which rules out families and fields at once.

**The last merge of a backfill ran on one core,** as one task of 420 MB. A small merge is now cut into as many
as twelve tasks. That halved the time to settle, and costs about 3 more CPU-seconds after the logs are searchable.

**A scan of 100,000 tiny files failed.** 96 workers with 64 requests each, and their lookups, ran the store out of file
descriptors, and the answer was partial. A large slice now keeps 24 fetches under way; a small one still asks for all at
once. The scan takes 4.8 s. No smaller corpus had shown it.

**A plain `| count` compared an empty key on every line.** `memcmp` was the fourth largest item in the profile of scans, a trap
already met in [rule matching](rule-matching.md). Also, a prefilter that passes three quarters of a block now rests for
seven blocks, so a busy network's addresses are found once. The two together gave that scan 38% on B.

## What failed, and wrong guesses

- **Fat LTO with one code unit** gave 176 against 171 MB/s for indexing, and -8% to +4% on scans, in one pair of runs side
  by side. The build took 7 minutes against 4 under load. The profile stays thin.
- **Keeping freed memory for 10 s** should have saved the 4% spent clearing pages. It gave 163 against 162 MB/s.
- **The 60% scaling looked like our own contention.** It is not: eight unrelated nodes lose as much, and 30 of 32 vCPUs are
  busy on 160 GB. A [control](indexing-speed.md#scaling) later showed that the vCPUs share cores.
- **We took the idle machine for a twin of the busy one.** It is two generations older, and the same code is 1.6 times
  slower per CPU-second. A target per core means little without the processor's name.

## Still slow

- Indexing and its memory: see [what came next](indexing-speed.md).
- A 10,000-hit hunt inflates 7 GB, because its hits lie in nearly half of all blocks. Only smaller blocks would change that.
