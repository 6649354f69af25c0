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
