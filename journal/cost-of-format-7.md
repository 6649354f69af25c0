# The cost of format 7

At the peak, `05e65106` gave every answer right, and three short runs show no clear cost against `bd9b45af`, which is 55 commits earlier.
In a separate check, it listed a failed version of an object that had only grown.

## The peak

One virtual machine with 32 cores of an AMD EPYC and 128 GiB ran nothing else. The two builds ran in turn, each with its own lab, and `bd9b45af` went first.
`sigma/rules` is Sigma's main folder of rules, without the emerging threats and the hunting rules. N was 101, 102 and 103, so each pair had the same hunts and files.

```
cargo build --release --locked -p spoor -p spoor-lab
rm -rf year/index-year
spoor-lab peak year --size 16GB --seed 3401 --nodes 5 --node-cores 0-19 --store-cores 20-27 --rules sigma/rules --seconds 60 --run N --json peak.json
```

Each run made its index anew, and then took 760 hunts while 2,255 files landed. All six exited with 0.
No hunt was wrong, partial, refused or failed, every scan and sweep was right, and no alert was missing or doubled.

| Runs 101, 102, 103 | `bd9b45af` | `05e65106` |
|---|--:|--:|
| All hunts: p50, ms | 209, 186, 176 | 189, 190, 175 |
| The same: p99 | 1,150, 797, 613 | 618, 946, 651 |
| Nothing found: p50 | 137, 123, 120 | 125, 126, 117 |
| 1,000 lines: p50 | 385, 397, 367 | 349, 366, 371 |
| The same: the slowest of about 30 | 1,050, 912, 524 | 860, 1,250, 1,120 |
| 10,000 lines: p50 of four to nine | 1,150, 797, 714 | 864, 890, 755 |
| A hunt's mean CPU, ms | 58, 87, 75 | 54, 91, 74 |
| Its mean requests | 215, 301, 266 | 214, 303, 264 |
| Landing to delivered alert: p50, s | 2.10, 2.13, 1.99 | 1.96, 2.47, 1.92 |
| The same: p99 | 5.36, 5.27, 3.88 | 4.39, 7.49, 3.67 |
| A scan: p50, s | 3.39, 3.07, 3.26 | 3.50, 3.54, 3.18 |
| A sweep: p50, s | 10.8, 7.2, 6.2 | 7.4, 8.0, 9.8 |
| Indexing and merging the year, with no rules: CPU-seconds | 404, 337, 347 | 336, 363, 351 |
| The same: MB a CPU-second | 40, 47, 46 | 48, 44, 46 |
| The index, GB | 2.01, 2.00, 2.00 | 2.00, 2.00, 2.01 |
| Files landed, MB a second | 430, 420, 436 | 428, 421, 436 |
| The nodes' busy cores | 16.1, 15.8, 16.0 | 15.6, 16.1, 16.0 |
| Their peak memory, GB | 11.1, 11.6, 11.0 | 11.4, 11.3, 11.4 |
| The store's `late_ms` for reads | 5.5, 5.0, 5.4 | 3.7, 7.0, 4.1 |
| Seconds that the processors waited for the host | 41, 3, 5 | 4, 34, 4 |

The medians of the three runs differ by 2% or less for the hunts' p50, CPU and requests, for indexing, and for the nodes' busy cores. That is less than one build's runs differ.
The median scan is 7% slower, and the median sweep 10%, but their ranges overlap.

The host took processors from run 101 of `bd9b45af` and run 102 of `05e65106`. These have each build's worst p99s, which may be why, but no run was repeated to confirm it.
In four runs the store was 5 ms late or more, so its delay is part of the figures.
A p99 of 760 hunts rests on eight of them. These runs cannot show a cost of a few percent, or a moderate one in the tails.
They have no node faults, upgrades, scheduled rules or growing files, where many of the fixes lie. Each index was made by the build that read it.

## An object that grows

One plain object in the stand-in for S3 grew by a line a second for 70 s, under three nodes with no node fault. The check used `Cluster` and `Recorder.grow` of `experiments/promise-check`.
It ran once with each release build, both at the same time.

| Build | Lines written | Shown | Failed versions |
|---|--:|--:|---|
| `bd9b45af` | 70 | 70 | None |
| `05e65106` | 70 | 70 | One of 1,304 bytes: "it was replaced before it was read" |

No line was lost, so that failure is false. One run shows that it happens in a release build. It does not show how often, or that `bd9b45af` never does it.
