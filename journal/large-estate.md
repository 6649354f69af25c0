# The large estate's peak

These runs were of [the unreleased work](unreleased-work.md), at 74140635, and have not been made again. The script is in that commit's `experiments/twelve-machines`.

## The question for a cluster

Three nodes on one machine hold 38,000 segments and 2,000 sources, and answer rightly at a tenth of the hunts. They cannot show whether one leader orders 350 notified files a second
for 36 nodes, what a burst of 500 hunts does to the others, or whether 24 machines carry all of it once a zone is gone. Indexing 3.5 GB a second alone takes more cores than one machine has.

The target is stated for 36 machines of 4 vCPUs, so that is the smallest cluster that answers this.

The first cluster left a second question, since its tunnels and stolen time took three tenths of each machine: does the peak fit if Spoor has four vCPUs to itself, or else in eight?

**The question for 0.5.0.** Since then a hunt's requests are bounded, routers are wide and each gateway has a copy of the year. Twelve machines carried 100 hunts a second on Harborline's index, and three nodes 35,000 segments.
Neither shows whether one leader orders 350 notified files a second in 2,000 sources for 36 nodes while those hunts run, or whether 24 machines carry it without a zone. That again takes all 36.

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
