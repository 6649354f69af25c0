# What the work for the large estate costs the calm peak

0.5.0 (`bd9b45af`) and `46f1085e` ran in turn, three times each, on an otherwise idle machine of 32 vCPUs with huge pages on request. The seeds were new, and the later build's lab drove both. The rules were those of Sigma's main folder.

```sh
spoor-lab peak year --spoor PROGRAM --size 16GB --seed 5207 --nodes 5 --node-cores 0-19 --store-cores 20-27 --rules SIGMA --seconds 60 --run N
ESTATE_ACCOUNTS=5 OTHER_CORES=4-15 experiments/estate-indexing/measure.sh PROGRAM spoor-lab SIGMA feed.csv 25000 7311 30
```

## The calm peak

| Runs 101, 102, 103 | `bd9b45af` | `46f1085e` |
|---|--:|--:|
| All 760 hunts: p50, ms | 190.9, 188.6, 178.1 | 192.9, 193.2, 183.8 |
| The same: p99 | 579, 872, 652 | 552, 998, 641 |
| Absent hunts (285, 283, 313): p50 | 125.6, 126.3, 117.8 | 128.9, 132.2, 128.1 |
| The same: p99 | 340, 304, 242 | 302, 282, 256 |
| The same: mean requests | 7.46, 8.78, 7.57 | 8.05, 8.39, 7.60 |
| The same: mean CPU, ms | 1.81, 1.98, 1.90 | 1.86, 1.93, 1.71 |
| 1,000 lines (29, 36, 27): p50 | 367, 350, 361 | 372, 368, 380 |
| The same: slowest | 983, 983, 646 | 552, 1,219, 904 |
| 10,000 lines (4, 9, 7): p50 | 985, 872, 767 | 1,172, 730, 717 |
| The same: slowest | 1,130, 1,258, 988 | 1,257, 1,341, 976 |
| A hunt's mean requests | 214, 302, 270 | 215, 302, 268 |
| A hunt's mean CPU, ms | 55.0, 91.6, 78.2 | 55.0, 92.7, 72.0 |
| Alerts: p50, s | 2.00, 2.32, 2.10 | 1.92, 2.24, 1.89 |
| Alerts: p99, s | 4.37, 4.90, 3.86 | 3.65, 5.24, 4.02 |
| Alerts delivered (none missing or doubled) | 2,543, 2,838, 2,540 | the same |
| A scan: p50, s | 2.88, 3.03, 3.93 | 2.92, 2.77, 2.78 |
| The same: slowest | 6.81, 11.59, 6.91 | 5.16, 11.96, 6.28 |
| The same: CPU-seconds | 5.64, 5.72, 5.91 | 5.71, 6.01, 5.60 |
| Scans done (all right) | 45, 36, 37 | 47, 38, 48 |
| A sweep: p50, s | 8.42, 6.90, 12.14 | 3.30, 3.66, 3.05 |
| The same: slowest | 10.2, 10.1, 14.8 | 5.25, 5.68, 5.10 |
| The same: CPU-seconds | 7.20, 7.43, 7.71 | 7.84, 8.45, 7.68 |
| Sweeps done (all right) | 9, 10, 7 | 21, 19, 21 |
| Indexing and merging the year, no rules: CPU-seconds | 349, 347, 390 | 304, 342, 347 |
| The same: MB a CPU-second (16,000 MB over that) | 45.8, 46.1, 41.0 | 52.6, 46.8, 46.1 |
| The index, GB | 1.982, 1.982, 1.985 | 1.994, 1.999, 1.998 |
| 2,255 files landed, MB a second | 420, 422, 436 | 428, 422, 436 |
| The nodes' busy cores | 15.5, 15.9, 16.1 | 15.7, 16.4, 15.7 |
| **The five nodes' peak memory, GB** | 10.7, 11.4, 10.3 | **15.9, 15.6, 15.5** |
| The store's busy cores | 2.67, 2.35, 2.30 | 3.03, 3.03, 3.10 |
| The store's `late_ms`: get | 4.2, 5.8, 5.7 | 6.1, 7.6, 5.4 |
| head | 2.0, 2.5, 2.0 | 2.5, 3.1, 2.2 |
| list | 2.1, 2.2, 2.2 | 2.4, 3.0, 2.4 |
| put | 2.3, 2.9, 2.1 | 2.8, 3.8, 2.5 |
| Seconds that the processors waited for the host (peak and estate together) | 12, 11, 16 | 17, 54, 29 |

All 760 hunts were right in every run.

- The new build's p50 is higher in all three pairs: by 1 to 3% for all hunts, 3 to 9% for absent hunts, and 2 to 5% for 1,000 lines. Each of these medians is just above 0.5.0's range. A hunt's requests and CPU are about level.
- The loads were not equal: one sweep is kept running, so the new build did two to three times as many. The host also made it wait longer. Either may explain the p50; no run separated them from the code.
- Peak memory is 46% higher by the medians. The cause was not measured (huge pages and the quicker sweeps are guesses).
- Reads were over 5 ms late in five of six runs, so the store's delay is part of the figures.
- A p99 rests on eight hunts, and the p50 of 10,000 lines on four to nine.

## One node's share of the estate

| Three runs, seed 7311 | `bd9b45af` | `46f1085e` |
|---|--:|--:|
| index-fresh, CPU-seconds | 51.35, 62.99, 60.83 | 43.59, 46.96, 40.79 |
| merge | 5.16, 5.96, 5.35 | 4.86, 5.01, 4.33 |
| tokio-rt-worker | 4.63, 5.30, 5.31 | 4.77, 5.17, 4.39 |
| MB a CPU-second | 62.1, 51.2, 53.2 | 71.4, 66.5, 76.7 |
| Alerts (none missing) | 425 each | 425 each |
| The whole script, with its set-up, s | 134, 158, 134 | 100, 103, 100 |

The medians are 53.2 and 71.4: 1.34 times. The pairs give 1.15, 1.30 and 1.44, and the ranges do not overlap. No pair reaches [the aim](runs-of-records.md) of 1.5.
