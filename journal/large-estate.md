# The large estate's peak

The first runs were of [the unreleased work](unreleased-work.md), at 74140635, whose `experiments/twelve-machines` has their script. Those of [0.5.0](#050) come last.

## The question for a cluster

Three nodes on one machine hold 38,000 segments and 2,000 sources, and answer rightly at a tenth of the hunts. They cannot show whether one leader orders 350 notified files a second
for 36 nodes, what a burst of 500 hunts does to the others, or whether 24 machines carry all of it once a zone is gone. Indexing 3.5 GB a second alone takes more cores than one machine has.

The target is stated for 36 machines of 4 vCPUs, so that is the smallest cluster that answers this.

The first cluster left a second question, since its tunnels and stolen time took three tenths of each machine: does the peak fit if Spoor has four vCPUs to itself, or else in eight?

## Method

The script made 46,000 segments of one block, under 77 routers, from 42 GB. Files of 10 MB landed in 2,002 notified sources under all Sigma rules,
with 5 million watched indicators. One token sent 80 hunts a second and bursts of 500, and another, the analysts', sent 20. The stand-in store ran on 36 more machines, with TLS, S3's latency and 1% errors.
Builds had no link-time optimisation. Traffic went through software tunnels, and processors differed between machines. Every figure is of one run of about a minute.

**Every target is missed.** No answer was wrong or partial, and no lander found an alert missing. But in the last run one of the six had not finished its check about 55 s after the load ended, when it was cut off.
Its files have no verdict, and we do not know what it waited for.

| First-time hunts: p50, p99, s | Up to 1,000 lines | 10,000 lines | Analysts, up to 1,000 | Alerts |
|---|--:|--:|--:|--:|
| Target for the p99; twice that without a zone | 1 | 3 | 1 | 5 |
| The whole peak with two scans and a sweep, on 4 of 8 vCPUs | 0.71, 7.2 | 3.7, 15 | 0.53, 2.4 | 3.1, 12.5 |
| The same, with the leader's zone cut off for 20 s | 3.0, 17 | 12, 18 | 1.4, 4.9 | 14, 30 |
| On all 8 vCPUs | 0.99, 7.3 | 5.9, 17 | 0.68, 3.5 | 2.9, 17 |
| The same without the zone | 5.7, 22 | 12, 19 | 2.3, 7.2 | 14, 30 |

Of 8,400 hunts, 4 were refused for good and 1 failed on four vCPUs, and 22 were refused on eight. There were 1,635 and 2,396 refusals in all.

**Programs beside people.** On four vCPUs the analysts' p99 was 2.9 s in the 3 s after a burst, and 2.0 s otherwise. They are spared most of it, but do not keep their p99. No run was without bursts.

## Causes

- **We were measuring the store.** It served 120,000 reads and over 3 GB a second, and replied 37 to 49 ms late on average, where 5 is the limit for a sound run. Twice the cores therefore gained nothing.
- **Load breeds requests.** A hunt that finds nothing takes 144 with nothing landing, but 340 at the peak's median and 1,250 at its p99. Probably keepers miss their 50 ms, merges fall behind and late reads are hedged. That was not traced.
- **One bucket of 44,000 reads a second is too few.** With hunts alone, a burst took 9.6 s at that limit and 3.8 s at ten times it. The other runs had the higher limit.
- On machines of 4 vCPUs that also ran the tunnels, every core was busy.

## What was mended

| | Before | Now |
|---|---|---|
| A hunt's coordinator | Walked all segments about eight times: 36 ms at 38,000, from a profile | Shares each router's members, as one group, between snapshots and queries |
| A small hunt on a full node | Went to 30 nodes, which each fetched and decoded a job of 2,000 sources | Goes to one helper |
| A notification, a source's name, nested sources | Walked all sources | An index. A view that is limited to some sources shares the whole one, and looks up whatever that gives |
| Each poll of each source, and each report to the leader | Walked all sources | One sum for each node, and a set |

The first two were measured only together, on machines of 4 vCPUs with no scans: the analysts' p99 fell from 9.5 to 2.9 s, and that of alerts from 43 to 27 s. The program's figures of that second run were lost in fetching.
At half the peak, with the first change alone, the leader's zone was replaced in 3 s. While it was away, hunts of up to 1,000 lines had a p99 of 5.7 s and alerts 14 s.

## Not shown

- Hunts of 2,000 and 20,000 lines: the generated logs have none.
- Old segments that each name 2,000 sources. Here each names one. By calculation they add 300 MB to a node, and 4 kB to each probe that is sent.
- Merging blocks in threes, so that the year needs no patch. On three loaded nodes that had not ended in five minutes.

## Many sources on a starved machine

Three nodes with 20,000 sources, on one shared core, dropped a member nine times in 70 s and started 53,000 discoverers. Nothing bounds how many listings and reports a node starts at once, so heartbeats probably queue behind them.
Adding a source still grows, from 8 ms of the cluster's CPU at first to 39 at 20,000. A quarter of the profile is the leader walking all registers of a kind to see whether one shares a new blob. Neither is mended.

## 0.5.0

**The question.** Since those runs a hunt's requests are bounded, routers are wide and each gateway has a copy of the year. Twelve machines carried 100 hunts a second on Harborline's index, and three nodes 35,000 segments.
Neither shows whether one leader orders 350 notified files a second in 2,000 sources for 36 nodes while those hunts run, or whether 24 machines carry it without a zone. That again takes all 36.

The load was the same, on 46,400 segments under 9 routers. Each of 36 machines gave Spoor four vCPUs, and the store's gateway four more, with a copy of the year. Fresh objects and the catalog lay on 24 other machines, behind tunnels.
Builds had no link-time optimisation. The first three rows are of one cluster and the rest of another, where some processors lacked AVX-512. Each row is one run of 64 s, or of 40 s for a part alone.

| First-time hunts: p50, p99, s | Up to 2,000 lines | More | Analysts, up to 2,000 | Alerts | Requests if absent | Store late, ms |
|---|--:|--:|--:|--:|--:|--:|
| Target for the p99; twice that without a zone | 1 | 3 | 1 | 5 | 40, 100 | 5 |
| 7098a68c, hunts and scans alone | 0.20, 0.76 | 0.77, 1.5 | 0.18, 0.71 | | 12, 23 | 2 |
| Files alone | | | | 1.9, 5.5 | | |
| The whole peak | 3.2, 8.6 | 3.6, 9.3 | 2.9, 8.1 | 6.6, 48 | 312, 929 | 47 |
| [Writers keep their filters](fresh-segments.md#the-writer-keeps-the-filter) | 0.26, 6.8 | 0.97, 4.9 | 0.23, 6.6 | The landers gave up | 33, 92 | 3 |
| **And reads of the head are bounded** | **0.24, 1.2** | **1.1, 4.1** | **0.21, 0.71** | **11, 48** | **34, 57** | 3 |
| The same, during 20 s without the leader's zone | 0.33, 3.2 | 1.1, 3.5 | | 21, 75 | | 16 |
| The same on six vCPUs, which left the gateway two | 0.28, 1.8 | 1.2, 4.8 | 0.24, 1.4 | 3.1, 9.2 | 40, 72 | 21 |

No answer was wrong or partial. Of 8,400 hunts, 25 failed in the run whose catalog stalled, and one on a node that was cut off. No alert was missing in the runs whose landers finished. The landers reached 85 to 96% of 350 files a second.

**Each half passed alone, and together they collapsed,** twice over. Neither cause could show on twelve machines.

1. The four keepers could not read the keys of 3.5 GB a second. Hunts waited their 3 s and then probed 200 segments each, which swamped the store.
2. With that mended, the run was sound for a minute, and then the catalog stalled for three. The head holds the last commits, which is 125 kB at this rate. Every node reads it whole to confirm a snapshot, up to eight times at once,
   and a slow read is hedged twice. Once its machine's link was full, commits took longer, so each held more and the head grew: one node's reads of the catalog averaged 450 kB. A read that takes over a second also stops counting towards the eight.

| For the head | Verdict |
|---|---|
| Ask only for its ETag, and wait for the leader's copy | Not built. A hunt would then depend on the leader, or take a second round trip whenever the head has moved, which is always at this rate |
| Read only its first bytes | Not built. It needs another layout of the one object that every release must read |
| **Count a read once for each 32 kB of the head** | Built. At 125 kB a node has two reads under way, and from 256 kB one. Callers already share the next read, so they wait at most one more round trip |

S3 would serve one object far faster than one tunnel does, so the stall may never have come there. The loop is real all the same. The three runs after the change had no stall, which is little evidence for a fault that came once.

### What is missed, and why

- **Indexing does not fit beside the hunts.** The cores were 98% busy: indexing had 61% of that, hunts 15%, the runtime 12% and merges 6%. So files queued, and alerts waited 5 s for a lease at the median.
  Six vCPUs ended the queue. That run's hunts measured the starved gateway. The estate needs about half as many cores again as its target allows, or an indexer that is that much faster.
- **Large hunts wait for slots in a burst,** 38% of their time. A burst of 500 holds about five of them and twenty of 1,000 lines, which is 35 CPU-seconds on cores that have none to spare. Outside bursts the p99 of smaller hunts was 0.7 to 0.8 s.
- **A lost zone costs small hunts up to 3 s.** That is the limit on waiting for a keeper. By the times at which those hunts ended, a few filters hung on their stand-ins. We first took it for full links again. It is not mended.
- **Sweeps starve,** at 87 s against 16 with no files landing.

## The question for the next release

Indexing costs less than in 0.5.0, the catalog's head is bounded, and hunts no longer wait for a lost keeper. Each was measured by itself on one machine. Whether the whole peak now fits in 144 cores, with a zone or without,
cannot show there, since indexing 3.5 GB a second takes twice that machine. So the 36 run again, with the old and the new build in turn.

## At f30defc1

The load and the set-up were those of 0.5.0, but the landers had gateways of their own and eight vCPUs, and the shard with the catalog's head had eight. The processors lacked AVX-512, and huge pages were given on request.
So these figures are not comparable with those above: **the old build, fcf80d82, is already far quicker here.** It and the new one ran in turn on one index, which grew by 252 GB a run. A run has 64 s of hunts, and those with a slow store 32.

| Seconds, at the p99 unless said | Old | New | Old | New | Target |
|---|--:|--:|--:|--:|--:|
| First-time hunts of up to 2,000 lines | 1.05 | **0.95** | 0.99 | **0.97** | 1 |
| Their p50 | 0.24 | 0.23 | 0.24 | 0.23 | |
| Of 10,000 lines, the slowest of about 60 | 2.1 | **1.6** | 1.4 | **1.9** | 3 |
| Landing to delivered alert | 6.2 | **5.04** | 7.2 | **5.5** | 5 |
| Its p50 | 2.4 | 1.9 | 2.5 | 1.9 | |
| The slowest sweep | 47 | **15** | 37 | **16** | 30 |
| A scan, at the median | 12 | 9.9 | 16 | 8.4 | |
| Requests if absent, between bursts: p50, p99 | 46, 91 | 45, 87 | 45, 92 | 43, 97 | 40, 100 |
| Indexing, MB a CPU-second | 48.4 | **62.5** | 47.6 | **63.5** | 1.5 times |
| Idle cores | 12% | 20% | 12% | 21% | |
| Of the nodes' time: indexing | 56% | 50% | 59% | 49% | |
| Hunts | 13% | 13% | 12% | 12% | |
| The runtime | 13% | 14% | 13% | 13% | |
| Merges | 9% | 11% | 9% | 11% | |
| Scans and sweeps | 9% | 14% | 7% | 14% | |
| GB landed a second | 3.43 | 3.46 | 3.45 | 3.43 | 3.5 |
| Store late on reads, ms | 4.5 | 4.3 | 3.2 | 3.5 | 5 |

| The new build, one run each: p99, s | Up to 2,000 lines | More | Alerts | Slowest sweep | Requests if absent: p50, p99 |
|---|--:|--:|--:|--:|--:|
| During 20 s without the leader's zone; targets 2, 6 and 10 | **2.2** | 2.8 | **15** | 28 | 38, 90 |
| Gateways held to one core, so the store is 23 ms late | 1.8 | 3.0 | 6.2 | 21 | 33, 71 |
| Every request takes 150 ms, and 1% stall for seconds | 2.1 | 4.4 | 8.5 | 34 | 26, 89 |

In all these runs every answer was right, none was refused or partial, and no alert was missing. The catalog never stalled. The old build was not run without a zone or with a slow store.

**Met:** both sizes of hunt, the small ones narrowly; the sweep; and the slow store, where an absent hunt makes no more requests than in calm. Hunts are no quicker than the old build's beyond the spread between runs.

### What is still missed

- **Alerts, by up to half a second.** No file queues any more. The slowest 1% spend 3.5 s in indexing, and 0.8 to 1.1 s in uploading through the tunnels. Only quicker work on one large file would help.
- **Indexing gained 1.31 times, not 1.5.** Its profile is flat: the three largest symbols have 6.6, 5.8 and 5.0% of a node's time.
- **Alerts without a zone.** 24 machines have 96 cores, and the peak keeps about 110 busy, of which 15 are scans' and sweeps'. So files queue: the slowest 1% waited 6.2 s for a lease, and then took 4.8 s to index.
- **Small hunts without a zone.** Those that were sent to a live node had a p99 of 1.5 s. The others first wait about 2 s for the client's balancer.
- **An absent hunt probes about 25 loose segments** while files land, and none otherwise. That is over half of its requests, in both builds. We did not trace why the keepers leave those.

### The run that measured our machines

The first run, of the old build, is left out above. The shard with the catalog's head had three vCPUs and lost much of them to its host, as did one of Spoor's machines. Writes were 259 ms late.
Small hunts had a p99 of 3.2 s and alerts 36 s, and one sweep was partial, with the code `stalled`. No answer was wrong. We moved that shard and replaced that machine.
