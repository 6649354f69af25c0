# A soak with many faults at once

An independent tester (a model) ran an optimised debug build of `de8e7aca`, on a machine that was busy with builds. The target is that a sound source's alerts take at most twice their time without the faults.

Two nodes of 2 cores. A watcher would kill either beyond 4,096 MB, workers included; CPU is not capped. All sources share a bucket. The sound source lands two files a second.
For 30 minutes at once: a source that hangs, one that is denied, and one where a tenth each of the objects are cut, answer 500, hang or answer SlowDown;
lines that meet 1,000 rules or 16,000 indicators; storms of 20 kB lines; a receiver that needs 3 s and one that refuses; bursts of fetches by ID, 60 MB bodies, large sweeps, lists on rows and listings.

Run 1 has all of it, and **fails** the target for alerts. Run 2 was started beside it to show the rest without the SlowDown objects. Its tail misses the target too.

| | Run 1 | Run 2 |
|---|---|---|
| Landing to webhook without faults: median, 99%, worst (s) | 0.80, 1.0, 2.8 | 0.75, 1.0, 2.8 |
| During | **4.5, 217, 237** | 0.86, **10.6, 52** |
| From 30 s after | 0.67, 1.4, 1.4 | 0.67, 0.8, 0.8 |
| Mean load of the machine (32 cores) in those phases | 27, 70, 33 | 96, 68, 57 |
| Hunts that lacked or doubled a sound line, or lacked a gap | 0 of 319 | 0 of 374 |
| Hunts during the faults, which also need a hung file: median, worst (s) | 26, 102 | 25, 28 |
| Sound alerts, each recorded and delivered once | 3,948 of 3,948 | the same |
| Other alerts: different IDs delivered, of those owed | 558,964 of 558,964 | the same |
| Repeated deliveries: slow receiver; others | 46,930; 1 | 52,116; 0 |
| Hung, denied and rotten sources caught up after the faults (s) | 11 | 11 |
| Last alert of the long lines after the faults (s) | **58** | 13 |
| Peak MB of a node | 1,402 | 1,258 |
| Least MB in two minutes, at minutes 4, 16 and 28 | 298, 387, 467 and 362, 433, 529 | 357, 419, 448 and 332, 388, 397 |
| Deaths; `/readyz` refused or over 0.5 s | 0; 0 | 0; 0 |

Peaks are level. The floor rose by 7 MB a minute in run 1, and more slowly in run 2, where it had flattened by the end. Thirty minutes do not tell a leak from caches that fill.

Run 1's waits are [a bug that has been mended since](bugs/throttled_source_stops_its_buckets_other_sources.md). The soak has not been repeated. Run 2's worst come while a line with 16,000 indicators takes about 50 s of a core;
the one that was looked at (46 s) landed at the same moment as that line, and seems to have shared its batch.
