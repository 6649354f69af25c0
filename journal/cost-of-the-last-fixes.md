# 0.5.0 (`bd9b45af`) against `5246c7a5`, with and without sweeps

[The last comparison](cost-of-the-speed-work.md) found the hunts' median 1 to 3% above 0.5.0's and the nodes' memory 46% above, under unequal loads. Without sweeps the median is level, and memory is 4% higher. With sweeps memory is 54% higher.

The two builds ran in turn, 0.5.0 first, three times each with no warm-up, on an otherwise idle machine of 32 vCPUs (AMD EPYC) and 128 GiB, with huge pages on request (`madvise`). The seed was new, and the later build's lab drove both. Each run indexed the year afresh and then did its peaks on copies of that index, always in the order of the columns.

## Every run

Each cell has runs 201, 202 and 203. The last column's peaks took 45 s and the others 60 s, so its hunts are different ones.

| | 0.5.0, sweeps | `5246c7a5`, sweeps | 0.5.0, no sweeps | `5246c7a5`, no sweeps | `5246c7a5`, no sweeps or huge pages |
|---|--:|--:|--:|--:|--:|
| Hunts in each run | 760 | 760 | 760 | 760 | 570 |
| **All hunts: p50, ms** | 195.8, 192.4, 190.4 | 186.7, 194.5, 189.7 | 184.5, 187.4, 182.2 | 185.7, 182.0, 196.2 | 177.2, 190.6, 190.9 |
| p90 | 368, 352, 350 | 334, 345, 303 | 334, 353, 320 | 345, 345, 362 | 315, 434, 367 |
| p99 | 735, 683, 654 | 677, 949, 544 | 638, 637, 647 | 749, 800, 620 | 592, 920, 689 |
| Mean requests | 352, 356, 223 | 351, 354, 222 | 350, 354, 223 | 350, 354, 222 | 255, 370, 283 |
| Mean CPU, ms | 106.5, 96.1, 68.1 | 98.3, 95.8, 64.8 | 96.9, 96.9, 65.4 | 97.6, 96.4, 67.6 | 73.7, 112.5, 90.6 |
| Absent hunts: p50, ms | 123.3, 124.6, 119.5 | 120.6, 125.7, 123.2 | 113.8, 128.1, 123.3 | 116.7, 123.5, 130.2 | 118.7, 120.3, 131.0 |
| p99 | 284, 323, 434 | 316, 275, 286 | 312, 281, 260 | 325, 331, 362 | 295, 304, 358 |
| 1,000 lines: p50, ms | 395, 330, 449 | 375, 359, 397 | 378, 358, 427 | 362, 390, 461 | 345, 457, 378 |
| Slowest | 795, 1,119, 1,138 | 782, 1,039, 621 | 963, 847, 1,096 | 899, 1,224, 754 | 668, 1,322, 682 |
| 10,000 lines: p50, ms | 738, 683, 637 | 677, 822, 646 | 582, 754, 673 | 620, 779, 626 | 608, 728, 770 |
| Slowest | 853, 1,271, 959 | 888, 1,172, 1,162 | 855, 1,206, 988 | 870, 1,356, 977 | 984, 1,400, 1,047 |
| Alerts delivered | 2,504, 2,576, 2,554 | the same | the same | the same | 1,972, 1,983, 2,037 |
| p50, s | 2.12, 2.05, 2.06 | 1.98, 2.04, 1.93 | 1.91, 2.07, 1.93 | 1.85, 1.93, 1.87 | 1.87, 2.03, 1.79 |
| p99, s | 3.95, 4.40, 4.30 | 4.01, 5.24, 3.40 | 3.14, 4.13, 3.27 | 3.27, 5.09, 3.41 | 3.27, 4.55, 3.08 |
| Scans done | 34, 40, 36 | 41, 39, 42 | 49, 41, 45 | 53, 49, 51 | 42, 31, 41 |
| p50, s | 4.34, 3.19, 3.51 | 2.92, 3.12, 3.25 | 2.59, 2.71, 2.81 | 2.46, 2.47, 2.54 | 2.53, 3.19, 2.59 |
| Sweeps done | 8, 10, 9 | 21, 21, 21 | 0 | 0 | 0 |
| p50, s | 9.00, 7.54, 9.17 | 3.22, 3.25, 3.15 | | | |
| **The five nodes' peak memory, GB** | 10.74, 10.31, 10.57 | **16.30, 15.72, 16.29** | 8.98, 9.07, 9.04 | 9.42, 9.17, 9.44 | 9.09, 8.93, 8.87 |
| The nodes' busy cores | 16.4, 15.9, 16.0 | 16.1, 16.2, 16.0 | 14.6, 15.1, 15.0 | 14.3, 14.3, 14.8 | 14.3, 14.4, 14.9 |
| The store's reads, ms late | 6.7, 4.9, 4.3 | 6.7, 6.9, 5.8 | 4.9, 5.1, 3.8 | 5.4, 5.9, 4.4 | 4.1, 8.3, 5.7 |
| **Indexing and merging the year: CPU-seconds** | 321, 352, 378 | 291, 283, 302 | | | |
| The index, GB | 2.006, 2.004, 2.024 | 2.005, 1.995, 2.007 | | | |
| Seconds that the processors waited for the host, in the whole run | 12, 3, 35 | 9, 74, 13 | | | |

Every answer was right: 10,830 hunts, 634 scans and 90 sweeps. No hunt was partial or refused, no alert was missing or doubled, and all fifteen peaks exited with 0.

## What the figures show

- **The higher median did not come back.** With sweeps, the middle run's p50 is 189.7 ms against 0.5.0's 192.4. Without them it is 185.7 against 184.5, and the pairs differ by +0.7, -2.9 and +7.7%. A hunt's requests and CPU are level.
- **Most of the extra memory comes with sweeps.** With them the medians are 16.3 and 10.6 GB, and without them 9.4 and 9.0. So sweeps add 1.5 GB to 0.5.0 and 6.9 GB to the later build.
- Without sweeps and huge pages the later build took 8.9 GB, 5% less than with huge pages and about what 0.5.0 takes. That peak was shorter, which may account for some of the fall.
- **Indexing takes 17% less CPU**: 291 CPU-seconds against 352, or 55 MB a CPU-second against 45. The ranges do not overlap.

## What they do not show

- Three pairs that differ so much cannot confirm or exclude a change of 1 to 3% in the median.
- The tails may be worse. Without sweeps the later build's p99 was higher in two pairs of three for all hunts, and in all three for absent hunts and for alerts. With sweeps the signs are mixed. A p99 rests on eight hunts, or three absent ones, and the p50 of 10,000 lines on six to eleven.
- They do not say why sweeps cost more memory. Only one sweep runs at a time in either build, but the later one finishes over twice as many. Each may hold more, freed memory may pile up, or huge pages may magnify either. No peak had sweeps without huge pages, and none was long enough to show whether memory levels off.
- Memory is the sum of each process's own highest resident size, over the nodes and the workers alive at the end. It is not what was in use at any one moment.
- The loads without sweeps are close, but not equal. Two scans are kept running, and the later build finished 8 to 20% more.
- The store's reads were over 5 ms late in nine peaks of fifteen, and later for the later build in every pair without sweeps. The host's waits were uneven too. Both are part of the times.

## Commands

The checkouts are `start/` and `candidate/`. `sigma/rules` is the main folder of Sigma's rules.

```sh
# In each checkout:
cargo build --release -p spoor -p spoor-lab

# Once, in candidate/. The first line only writes the logs. The wrapper turns huge pages off for the nodes, and not for the store.
target/release/spoor-lab peak ../year --size 16GB --seed 6473 --spoor /bin/false || test -f ../year/spec.json
printf '#!/bin/sh\nexport MIMALLOC_ALLOW_THP=0\nexec %s "$@"\n' $PWD/target/release/spoor >small-pages; chmod +x small-pages

# Each run, in that build's checkout, with N = 201, 202, 203:
LAB=$(realpath ../candidate/target/release/spoor-lab); R=$(realpath ../sigma/rules)
peak() { sync; $LAB peak ../year --size 16GB --seed 6473 --nodes 5 --node-cores 0-19 --store-cores 20-27 --rules $R --run $N "$@"; }
rm -rf ../year/index-year
peak --spoor $PWD/target/release/spoor --seconds 60 --json A.json
peak --spoor $PWD/target/release/spoor --seconds 60 --json B.json -- --sweeps=0
peak --spoor $PWD/small-pages --seconds 45 --json C.json -- --sweeps=0   # only in candidate/
```

The peaks' figures come from the JSON files, and indexing's from the lab's line "the index has".
