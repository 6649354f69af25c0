# What the fixes of format 5 cost

Commit `51c1bb43` (before) against `b187b1a3` (after), on 32 cores (AMD EPYC, virtual):

```sh
cargo build --release --locked -p spoor -p spoor-lab
target/release/spoor-lab bench --size 4GB --seed 9127 --only traffic
```

One node indexes 500 generated gzip files of uneven sizes (10,764,990 records), then answers hunts from the lab's
store with 30 ms of latency. Each commit ran three times, in turn, with its own `spoor-lab` and no warm-up. Every
answer was checked, and none was wrong.

By the medians:

- Indexing does 3% less per CPU second: 66.6 to 64.6 MB. Every run after is below every run before.
- 128 analysts who never repeat a question get 6% fewer hunts a second: 798 to 753. Their p50 rises from 146 to
  154 ms. The ranges do not overlap here either. Their p99 does not rise (295 to 290 ms).
- With repeats, the ranges of p50 and p99 overlap. The index is 4.44% of the raw size in all six runs.

| Figure | Before 1 | Before 2 | Before 3 | After 1 | After 2 | After 3 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Indexing, MB per CPU second | 67.7 | 66.6 | 65.8 | 64.6 | 65.2 | 57.2 |
| First `source add` to all searchable, s | 2.31 | 2.31 | 2.36 | 2.40 | 2.38 | 2.64 |
| First `source add` to merged, s | 7.89 | 7.89 | 8.20 | 8.24 | 8.22 | 8.47 |
| Peak memory while indexing, MB | 1212 | 1311 | 1340 | 1315 | 1331 | 1308 |
| Segments | 2 | 2 | 2 | 2 | 2 | 3 |
| 4 analysts, hunts/s | 28.1 | 28.3 | 27.7 | 27.8 | 28.0 | 28.2 |
| 4 analysts, p50 / p99 ms | 159 / 233 | 160 / 233 | 159 / 232 | 158 / 231 | 159 / 232 | 159 / 237 |
| 32 analysts, hunts/s | 222 | 217 | 223 | 225 | 220 | 223 |
| 32 analysts, p50 / p99 ms | 127 / 228 | 130 / 238 | 129 / 240 | 125 / 231 | 129 / 231 | 127 / 242 |
| 128 analysts, hunts/s | 780 | 769 | 813 | 789 | 818 | 759 |
| 128 analysts, p50 / p99 ms | 136 / 317 | 150 / 295 | 141 / 300 | 141 / 318 | 135 / 272 | 139 / 288 |
| 128, no repeats, hunts/s | 798 | 840 | 792 | 745 | 753 | 758 |
| 128, no repeats, hunts per CPU second | 154 | 147 | 147 | 147 | 141 | 136 |
| 128, no repeats, p50 / p99 ms | 148 / 297 | 141 / 242 | 146 / 295 | 154 / 288 | 150 / 290 | 160 / 291 |

In the third run after, the virtual CPUs waited 2.64 s for the host, against at most 0.42 s in the others. That may
explain part of its slower indexing. Three runs, with four seconds for each group of analysts, give only rough sizes.

Not measured: the time from a new file's landing to searchable or to an alert, indexing with rules saved, cold
hunts, substring hunts, scans, sweeps, exports, several nodes, TLS, real S3, an upgrade of an older index, and which
fix causes either cost.

## At f6bd72cc

Commit `51c1bb43` (before) against `f6bd72cc` (after), on 32 cores (AMD EPYC, virtual), with a new seed:

```sh
cargo build --release --locked -p spoor -p spoor-lab
target/release/spoor-lab bench --size 4GB --seed 30417 --only traffic
```

The method is as above: three runs of each commit, in turn, with its own `spoor-lab` and no warm-up. This seed gives
500 files and 9,296,657 records. The figures cover every change between the two commits, so they include the costs
above. Every answer was checked, and none was wrong.

By the medians:

- The index is 52% larger: 4.42% to 6.70% of the raw size, in every run. The bytes written to it rise by 47%.
- Indexing does 12% less per CPU second: 65.7 to 58.0 MB. Every run after is below every run before.
- Peak memory while indexing rises from 1349 to 1447 MB, and the wait until all is searchable from 2.31 to 2.57 s.
  The ranges of both overlap.
- Hunts show no clear change: the ranges overlap for every figure. 128 analysts who never repeat a question get 775
  hunts a second before and 779 after, so the 6% loss above does not show here. The worst shift is for 4 analysts,
  from 144 to 126 hunts per CPU second.

| Figure | Before 1 | Before 2 | Before 3 | After 1 | After 2 | After 3 | Median before | Median after |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Indexing, MB per CPU second | 71.2 | 65.7 | 64.0 | 62.4 | 57.9 | 58.0 | 65.7 | 58.0 |
| First `source add` to all searchable, s | 2.29 | 2.31 | 2.41 | 2.36 | 2.57 | 2.67 | 2.31 | 2.57 |
| First `source add` to merged, s | 7.87 | 8.39 | 8.49 | 8.44 | 8.90 | 8.26 | 8.39 | 8.44 |
| Index, % of raw size | 4.42 | 4.42 | 4.42 | 6.70 | 6.70 | 6.70 | 4.42 | 6.70 |
| Written to the index, % of raw size | 9.51 | 9.50 | 9.50 | 14.0 | 14.1 | 14.0 | 9.50 | 14.0 |
| Peak memory while indexing, MB | 1349 | 1302 | 1395 | 1500 | 1447 | 1322 | 1349 | 1447 |
| Segments | 2 | 2 | 2 | 2 | 2 | 3 | 2 | 2 |
| 4 analysts, hunts/s | 28.5 | 28.0 | 28.0 | 27.9 | 28.2 | 28.3 | 28.0 | 28.2 |
| 4 analysts, hunts per CPU second | 150 | 144 | 110 | 129 | 123 | 126 | 144 | 126 |
| 4 analysts, p50 / p99 ms | 159 / 236 | 159 / 231 | 160 / 232 | 160 / 248 | 160 / 233 | 160 / 238 | 159 / 232 | 160 / 238 |
| 32 analysts, hunts/s | 221 | 209 | 213 | 215 | 219 | 218 | 213 | 218 |
| 32 analysts, hunts per CPU second | 239 | 221 | 203 | 228 | 209 | 222 | 221 | 222 |
| 32 analysts, p50 / p99 ms | 128 / 291 | 133 / 280 | 131 / 320 | 131 / 252 | 131 / 317 | 129 / 306 | 131 / 291 | 131 / 306 |
| 128 analysts, hunts/s | 824 | 777 | 754 | 785 | 773 | 782 | 777 | 782 |
| 128 analysts, hunts per CPU second | 334 | 302 | 299 | 304 | 284 | 313 | 302 | 304 |
| 128 analysts, p50 / p99 ms | 136 / 287 | 141 / 294 | 138 / 290 | 139 / 292 | 138 / 296 | 138 / 323 | 138 / 290 | 138 / 296 |
| 128, no repeats, hunts/s | 768 | 778 | 775 | 759 | 779 | 821 | 775 | 779 |
| 128, no repeats, hunts per CPU second | 150 | 139 | 137 | 136 | 133 | 143 | 139 | 136 |
| 128, no repeats, p50 / p99 ms | 146 / 294 | 142 / 297 | 154 / 296 | 148 / 297 | 157 / 286 | 140 / 285 | 146 / 296 | 148 / 286 |
| Wrong answers | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Virtual CPUs' wait for the host, s | 0.20 | 1.81 | 1.62 | 0.33 | 1.69 | 1.43 | 1.62 | 1.43 |

Both commits indexed more slowly in the second and third rounds, when the virtual CPUs waited longer for the host.
Within each round, the loss per CPU second is 9% to 12%. Three runs give only rough sizes.

The wait for an alert was not measured: `spoor-lab bench` has no part that times it in either commit. The rest of the
list above was not measured either, including which change causes each cost.

The [hash for each record](prints.md) probably explains most of the index's growth: that is 9.8 bytes a record here,
and was 9.4 when the hash was added.

## At 71061b1a

Commit `51c1bb43` (before) against `71061b1a` (after), on 32 cores (AMD EPYC, virtual), with a new seed:

```sh
cargo build --release --locked -p spoor -p spoor-lab
target/release/spoor-lab bench --size 4GB --seed 58213 --only traffic
```

The method is as above: three runs of each commit, in turn, with its own `spoor-lab` and no warm-up. This seed gives
500 files of uneven sizes and 11,111,268 records. The figures include the costs above. Every answer was checked, and
none was wrong.

By the medians:

- The index is 61% larger: 4.44% to 7.14% of the raw size, in every run. That is 9.7 more bytes a record, against 9.8
  at `f6bd72cc`, whose seed gave fewer records. The bytes written to it rise by 57%.
- Indexing does 13% less per CPU second: 64.6 to 56.2 MB. The wait until all is searchable rises from 2.30 to 2.74 s.
  The ranges of both overlap.
- Peak memory while indexing rises by 8%: 1367 to 1474 MB. Every run after is above every run before.
- Hunts a second and p50 show no clear change. 128 analysts with repeats get 3% fewer hunts per CPU second (339 to
  329), and p99 with repeats falls for 32 and 128 analysts. Only these three hunt figures have ranges that do not overlap.

| Figure | Before 1 | Before 2 | Before 3 | After 1 | After 2 | After 3 | Median before | Median after |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Indexing, MB per CPU second | 69.3 | 64.6 | 62.3 | 54.8 | 56.2 | 63.1 | 64.6 | 56.2 |
| First `source add` to all searchable, s | 2.27 | 2.30 | 2.48 | 2.76 | 2.74 | 2.36 | 2.30 | 2.74 |
| First `source add` to merged, s | 7.88 | 8.14 | 8.32 | 8.60 | 8.32 | 8.44 | 8.14 | 8.44 |
| Index, % of raw size | 4.44 | 4.44 | 4.44 | 7.14 | 7.14 | 7.14 | 4.44 | 7.14 |
| Written to the index, % of raw size | 9.50 | 9.51 | 9.50 | 14.9 | 14.9 | 14.9 | 9.50 | 14.9 |
| Peak memory while indexing, MB | 1324 | 1372 | 1367 | 1474 | 1430 | 1497 | 1367 | 1474 |
| Segments | 3 | 2 | 3 | 3 | 2 | 2 | 3 | 2 |
| 4 analysts, hunts/s | 28.7 | 28.7 | 28.4 | 28.6 | 28.7 | 28.8 | 28.7 | 28.7 |
| 4 analysts, hunts per CPU second | 127 | 135 | 123 | 127 | 127 | 137 | 127 | 127 |
| 4 analysts, p50 / p99 ms | 159 / 197 | 159 / 191 | 159 / 195 | 159 / 196 | 158 / 189 | 158 / 193 | 159 / 195 | 158 / 193 |
| 32 analysts, hunts/s | 216 | 221 | 212 | 215 | 217 | 216 | 216 | 216 |
| 32 analysts, hunts per CPU second | 222 | 219 | 199 | 218 | 215 | 205 | 219 | 215 |
| 32 analysts, p50 / p99 ms | 131 / 263 | 128 / 267 | 132 / 268 | 126 / 252 | 130 / 244 | 131 / 241 | 131 / 267 | 130 / 244 |
| 128 analysts, hunts/s | 809 | 807 | 793 | 785 | 812 | 818 | 807 | 812 |
| 128 analysts, hunts per CPU second | 346 | 339 | 335 | 329 | 310 | 333 | 339 | 329 |
| 128 analysts, p50 / p99 ms | 140 / 303 | 139 / 312 | 144 / 311 | 145 / 290 | 135 / 300 | 137 / 278 | 140 / 311 | 137 / 290 |
| 128, no repeats, hunts/s | 809 | 797 | 778 | 806 | 751 | 822 | 797 | 806 |
| 128, no repeats, hunts per CPU second | 144 | 144 | 139 | 142 | 130 | 145 | 144 | 142 |
| 128, no repeats, p50 / p99 ms | 146 / 281 | 152 / 286 | 154 / 295 | 147 / 291 | 154 / 296 | 144 / 294 | 152 / 286 | 147 / 294 |
| Virtual CPUs' wait for the host, s | 0.20 | 0.63 | 2.44 | 1.04 | 0.92 | 0.07 | 0.63 | 0.92 |

Both commits indexed more slowly when the virtual CPUs waited longer for the host. Round by round, indexing per CPU
second changes by -21%, -13% and +1%; between the quietest run of each commit, by -9%. Three runs give only rough sizes.

The wait for an alert was not measured: `spoor-lab bench` has no part that times it in either commit. Nor was the rest
of the first list above, and `f6bd72cc` was not run with this seed.

## At fdc7c352, under a quarter of the peak

Three nodes of four cores, on an otherwise idle machine of 32. Each commit indexed its own year, and ran three times, in turn, with runs 701 to 703:

```sh
spoor-lab peak year --size 16GB --seed 70109 --rules SIGMA --seconds 45 --run N --node-cores 12-23 --store-cores 24-31
```

17 files and 260 MB landed a second. No answer was wrong, and none of each run's 1,228 to 1,309 alerts was missing.

| Figure | `51c1bb43` | `fdc7c352` |
|---|--:|--:|
| Landing to webhook, p50, s | 2.11, 1.98, 2.13 | 2.37, 2.33, 2.48 |
| The same, p99 | 7.38, 6.12, 4.36 | 8.15, 5.78, 5.97 |
| Greatest lag, s | 7.91, 6.16, 5.95 | 11.8, 6.56, 6.48 |
| A hunt for a domain with 20 lines, p50, ms | 450, 409, 459 | 415, 398, 441 |
| A sweep, p50, s | 7.49, 7.18, 6.83 | 8.64, 7.45, 8.23 |
| Written to the store, MB/s | 69.9, 69.2, 69.4 | 85.6, 85.5, 87.7 |
| HEAD requests a second | 28.8, 29.3, 30.0 | 45.6, 48.0, 48.8 |

An alert comes about 0.3 s later in every round, and a sweep takes 10% longer by the medians. Which fix costs what was not measured.
