# Speed, end to end

The current figures are in [docs/performance.md](../docs/performance.md), which also describes machines A and B.

## Old against new

The tag `baseline` (`329d3ed`) against `85c3e25`, on A: 16 GB with a seed that nothing was tuned on (4127), alternating, three runs each,
in the order run, by the [wide pass](../experiments/wide-pass). The last column divides the medians.

| | Old | New | New / old |
|---|---|---|--:|
| Indexing, MB/s per core | 95, 84, 93 | 115, 126, 114 | 1.24 |
| With all Sigma rules | 70, 72, 75 | 88, 94, 90 | 1.25 |
| Merged after, s | 22.9, 23.9, 23.2 | 10.8, 10.4, 11.1 | 0.47 |
| Index, % of the logs | 2.55 | 2.81 | 1.10 |
| Cold IPv4 hunt, 20 hits: ms | 120, 120, 135 | 117, 113, 128 | 0.97 |
| The same: CPU ms | 64, 68, 75 | 27, 24, 29 | 0.40 |
| The same: MB read | 2.65 | 1.04 | 0.39 |
| The same: requests | 52 | 57 | 1.10 |
| Cold domain hunt, 20 hits: CPU ms | 58, 63, 74 | 42, 40, 45 | 0.67 |
| Cold substring hunt, 20 hits: ms | 152, 149, 157 | 118, 122, 120 | 0.79 |
| Nothing found: CPU ms | 14, 18, 19 | 3.0, 3.0, 2.6 | 0.17 |
| 1,000 hits: ms | 459, 399, 394 | 457, 455, 359 | 1.14 |
| 10,000 hits: ms | 1046, 1192, 1119 | 962, 908, 1065 | 0.86 |
| The same: CPU s | 16.2, 16.2, 17.1 | 7.7, 7.5, 7.3 | 0.46 |
| The newest 1,000 of 100,000 hits: ms | 288, 299, 287 | 368, 289, 375 | 1.28 |
| Hunts a second per core, skewed | 58, 59, 53 | 483, 482, 480 | 8.31 |
| The same with no repeats | 61, 58, 57 | 162, 163, 162 | 2.79 |
| Regular expression, MB/s per core | 469, 702, 679 | 842, 827, 835 | 1.23 |
| `count by` | 356, 386, 366 | 551, 581, 563 | 1.54 |
| `stats` | 328, 340, 322 | 477, 496, 476 | 1.45 |
| `histogram` | 309, 326, 301 | 385, 398, 387 | 1.25 |
| Busy /8 | 367, 393, 403 | 631, 639, 626 | 1.61 |
| Sweep of 10,000: CPU s | 6.3, 5.2, 5.4 | 3.1, 3.2, 3.2 | 0.59 |
| Sweep of 100,000: s | 2.83, 1.34, 1.33 | 1.26, 1.20, 1.21 | 0.90 |
| Export over HTTP, s | 2.8, 3.7, 3.2 | 2.4, 3.0, 2.9 | 0.91 |
| The same by the command line | 4.1, 3.6, 3.7 | 3.0, 3.0, 2.9 | 0.81 |
| Backtest, ms | 182, 178, 182 | 149, 145, 147 | 0.81 |
| Stopping a node and starting another, ms | 566, 588, 636 | 725, 740, 705 | 1.23 |
| Peak memory, searches included, GB | 8.5, 8.3, 8.4 | 7.5, 7.6, 7.5 | 0.89 |

On B with all 32 vCPUs, alternating on seed 611, 0.1.0 indexed 136, 159 and 145 MB/s per core, and `85c3e25` 194, 185 and 183.
The gains are told in [indexing-speed](indexing-speed.md), [scanning](scanning.md), [sections](sections.md) and
[small-hunts](small-hunts.md). Eighteen everyday queries printed the same lines under both builds. One of them, `* | count by uid`, printed none:
it is refused, since its state passes 512 MiB.

**What got worse.** None of these was profiled. The runs beside 0.1.0, and the first on 160 GB, used builds from the last hour before `85c3e25`.

- The index is a tenth larger, and a 20-hit hunt makes five more requests.
- The newest 1,000 lines of a busy address are slower. On 160 GB two runs took 612 and 639 ms, with over 3,000 requests, where `2e80f2e`
  took 389 ms on another seed. Hunts with 20 hits there, substrings aside, took 126 to 141 ms against 117 to 122, and a sweep of 100,000 2.4 and 3.3 s against 1.7.
- Indexing 160 GB gave 107 and 99 MB/s per core, no more than the 107 of `2e80f2e`. The host was busy in both runs, and no old build ran beside them.
- A restart takes about 0.14 s longer.
- `* | stats distinct(uid)` took 5.7 s against 3.7 for the same CPU time, in one pair of runs, the new one on a busier host.
  Beside 0.1.0 on B, with six cores each, it was 9.3 against 9.0.
- An export of 100,000 tiny files took 8.8 s on a busy host, where `2e80f2e` took 4.7. Beside 0.1.0 on B, under heavy load, it was 8.1 against 5.8 over HTTP,
  and 4.8 against 6.2 by the command line. On a calmer B, `85c3e25` took 4.2 and 3.9, so this may be only noise.

**A false alarm.** The 16 GB export seemed to have gone from 2.0 to 3.4 s. Side by side on A, 0.1.0 took 3.3 and 3.1 s and the new
build 2.2 and 2.4. Figures from different hours on a shared host cannot show a change of that size.

## The first round

This is what went into 0.1.0: `baseline` against `ef0b771`, in the same way, on seed 77.

| Machine A | Old | `ef0b771` |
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

| Machine B, load 45 to 66 | Old | `ef0b771` |
|---|---|---|
| Indexing, MB/s per core | 140, 125, 136 | 165, 153, 159 |
| Regular expression | 724, 736, 818 | 915, 880, 920 |
| `count by` | 621, 576, 626 | 601, 601, 598 |
| Busy /8 | 448, 435, 439 | 556, 613, 604 |

A's host took time from the first pair of runs (about 24 s of waiting for a processor in each, against 1 to 11 s later).
Indexing gained 17% on B. On A, which has no AVX-512, the median gained 8% and the ranges overlap. `count by` and the
10,000-hit hunt did not clearly move. A cold hunt's CPU and the index's size got a little worse. The gain in skewed
traffic is all from remembering answers.

### What the profile showed, and what we did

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

### What failed, and wrong guesses

- **Fat LTO with one code unit** gave 176 against 171 MB/s for indexing, and -8% to +4% on scans, in one pair of runs side
  by side. The build took 7 minutes against 4 under load. The profile stays thin.
- **Keeping freed memory for 10 s** should have saved the 4% spent clearing pages. It gave 163 against 162 MB/s.
- **The 60% scaling looked like our own contention.** It is not: eight unrelated nodes lose as much, and 30 of 32 vCPUs are
  busy on 160 GB. A [control](indexing-speed.md#scaling) later showed that the vCPUs share cores.
- **We took the idle machine for a twin of the busy one.** It is two generations older, and the same code is 1.6 times
  slower per CPU-second. A target per core means little without the processor's name.

## Still slow

- Indexing and its memory: see [indexing-speed](indexing-speed.md).
- Aggregates on text logs: on A, `count by` on syslog runs at about a quarter of its speed on Sysmon's JSON.
- Sysmon keeps about half its speed under all rules. On B the profile was flat; the scan for the rules' literals was the largest part of the rules' share, at 12% of the whole.
- A wide network costs about as much as a full scan, and `distinct` over a field that never repeats nearly twice that.
