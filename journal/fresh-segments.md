# Segments that are seconds old

## The problem

On twelve machines at the peak, a hunt that found nothing took 126 to 164 requests, where the target is 60. About a hundred went to segments that were waiting for a merge or in one.
The merge policy's test had hidden that, since its merges take no time. `crates/upkeep/examples/lookups.rs` gives them their time, from assumed rates, and counts 121 lookups before false probes and hedges.

## Merging or routing sooner

That simulation, with 11 PB, 50 days, and 1 GB and 50 segments a second at the peak:

| | Lookups: mean, p99 | With filters | Times that a byte is merged; routed |
|---|--:|--:|--:|
| **The policies as they are** | 121, 140 | **35, 47** | 3.8; 4.5 |
| Merge 8 segments, not 32 | 113, 130 | 30, 40 | 3.8; 5.4 |
| Route at once, not after 10 s | 86, 102 | 36, 48 | 3.8; 4.9 |
| Route 4 of a class, not 8 | 113, 130 | 30, 38 | 3.8; 8.5 |
| Route after 60 s | 131, 155 | 39, 53 | 3.8; 3.4 |
| As they are, with 110 PB, 3.5 GB and 100 segments a second, for 15 days | 411, 429 | 105, 118 | 3.7; 4.5 |

No policy reaches 60. Whatever is planned, read, written and committed takes over a second, and in that second fifty more segments arrive. The policies are unchanged.

## Where the filters go

Calculated for a peak that lasts all month, with 2,800 keys a MiB and filters for the first two tiers. Pairs are for 12 nodes and 10 hunts a second, and for 36 in three zones and 100.

| | Store requests a second | Between nodes, MB/s | Dollars a month | Filters on a node, MB | Indexing |
|---|--:|--:|--:|--:|---|
| None: probe | 910; 32,000 | | 940; 33,000 | | |
| The writer stores one, and every node reads it | 670; 3,800 | | 1,300; 5,100 | 40; 165 | One more object before the commit |
| The writer sends it to every node | 0 | 88; 980 | 0; 34,000 | 40; 165 | Builds and sends, even if nobody hunts |
| Every node builds it from the segment | 720; 4,700 | | 750; 4,900 | 40; 165 | Unchanged |
| **Four keepers build a quarter each, and hunts ask them** | 60; 130 | under 1 | 60; 160 | 10; 41, on four | Unchanged |

We had expected a filter on every node to win. But a segment lives about two seconds, in which one of twelve nodes coordinates two hunts. Fetching its filter there only moves a request out of the hunt's summary.

Keepers had been dismissed because every hunt would ask every node, so that one pause would delay all. They need not be every node, and nothing need wait long for them: the routers take some 70 ms anyway, and a
keeper at first got 50 ([that was a mistake](bounded-hunts.md)). Their cost is the same on 1,000 nodes. Building from the segment leaves the newest tenth of a second unfiltered, about six segments. In return there is no new object, format or step of indexing.

Hunts pay for filters. Each segment asked about earns its keeper one request or 256 KiB of reading, up to 1,024 a second (256 when this was measured). So a backfill that nobody searches builds none, and rare hunts at worst double their requests.

## Measured

`spoor-lab peak --seconds 30 -- --scans 0 --sweeps 0 --mix 0:80,1:20`, with one build and [its switches](../experiments/fresh-segments/README.md). Each row is one run of 380 hunts, with every answer checked.
The machine's load was 90 to 270 on 32 cores, so the runs differ in how fast files landed, and all fell short of the 260 and 1,050 MB a second that were asked for.

| Nodes | Filters | Landed, MB/s | Nothing found: requests | Its slices' CPU, ms | Its p50, p99, ms | For filters: requests a hunt; MB in all |
|--:|---|--:|--:|--:|--:|--:|
| 12 | None | 702 | 107 | 12.5 | 473, 1,491 | |
| 12 | **Keepers** | 857 | **34** | 5.7 | 357, 873 | 4.0; 2,038 |
| 12 | Every node builds all, up to its limit | 966 | 81 | 12.4 | 395, 829 | 26; not recorded |
| 12 | None | 485 | 106 | 11.2 | 631, 2,447 | |
| 12 | **Keepers** | 452 | **32** | 4.8 | 566, 1,574 | 2.7; 1,265 |
| 3 | None | 107 | 51 | 7.3 | 347, 952 | |
| 3 | **Keepers** | 144 | **28** | 3.8 | 390, 1,181 | 1.3; 636 |
| 3 | Every node builds all | 211 | 27 | 3.8 | 327, 738 | 4.1; 1,924 |

**The p99 of 0.4 s is not shown.** The waits mostly measure the machine's load, and this build still stored the audit record before it searched. The requests are flattered too, since the loose segments of a scaled-down year are small enough for filters, and a true year's twelve are not.
For the true peak, take the simulation's 35 lookups, 5 false probes and some hedges: about 45, and 5 for the keepers.

The keepers read 3 to 7% of the generated logs' size, where 2.8% was calculated, and held up to 314 MB in all.

## Pages that named everything

An idle year's absent hunts had a tail that the [router's design](router.md) put at one in 2,000. The headers of the pages showed why. In a router of several hundred members, lists of members
fill some pages by themselves. Coarser fingerprints then save almost nothing, so they were made coarser until the page had one entry, of all members. Such a page now lists all members for its commonest keys instead.

| 1,500 absent hunts of five kinds; requests beyond the first lookups | Mean | p99 | Most | Hunts over 100 |
|---|--:|--:|--:|--:|
| Before | 8.8 | 74 | 710 | 12 |
| After | 5.3 | 18 | 135 | 1 |

Each row is an index of its own over the same 32 GB, with as many pages. Their first lookups were 43 and 26, by the chance of where their classes stood, which is no gain of this change.
That a domain took 48 requests and an address 30 was probably this tail in a sample of 30: over 300 they differ by 4 to 6. Routers that exist keep their pages until they are built again.

Four more bits a key would remove most of the other false probes. For 11 PB that costs $320 a month and saves $36 (calculated), so it was not built.

## What we got wrong

- **A sweep found nothing** in the first version. The coordinator has no plans for a sweep, and "none of no plans can match" ruled out every segment. The property test caught it. Sweeps now use no filters.
- **One multiplication was no hash.** The test's filter passed 9% of absent keys, and under 1% once they were mixed well. Neighbouring addresses are multiples of one constant already.
- **A hunt beside a narrow link** took 1.03 s where its test allows 1. Other seeds failed without filters too: a hedge that lost had used the only advance.
  Spending the whole budget on any late slice took the slowest hunt of 24 seeds from 0.51–1.03 s to 0.47–0.59, but large hunts passed their bound on requests, and a node whose reads hang went unblamed.
  Now only a hunt's slice that takes three times as long as most, and 0.4 s, counts as stalled: 0.51–0.73 s. With scans included, a fitful store got a sound node blamed.

## The writer keeps the filter

On [36 machines](large-estate.md#050) the four keepers failed. Their threads were only two thirds busy, but they got half as much indexing as other nodes, which is how a node with a slow link is treated.
So we take the cause for their links, which had to carry the keys of 3.5 GB a second. A keeper that is late gets stand-ins, which read the same keys again. Hunts waited 3 s for them, and then probed 200 segments.

| Option | Bytes into a keeper | Calls a hunt | Verdict |
|---|---|--:|---|
| Twelve keepers | A third as many | 12 | Not built. Hunts still wait for reads, and the same loop comes at three times the load |
| The writer sends its filter to the keeper | A third as many | 4 | Not built. Traffic between zones would cost about $460 a month for 11 PB, by calculation |
| **The writer keeps it** | None | One for each recent writer | Built. The filter is made from memory during the upload, so it is ready before the commit |

The first table had dismissed this, because every hunt asks every node. But since then a late node costs a hunt about 100 ms once, and then its segments have stand-ins.

A hunt must know the writer. A field in the catalog would have changed a stored shape, and asking every node what it holds would have needed a second round for the rest. So the writer puts 16 bits of its address's hash into the segment's name.
A wrong hint costs one read. The price is that names of one node and commit have 48 random bits in place of 64: about one chance in 5,000 of a clash in ten years of the large estate, which would damage one segment until it is indexed again.
Merged segments still go to the four.

| 36 machines at the whole peak, one run each, on different machines | Four keepers | Writers |
|---|--:|--:|
| An absent hunt's probes of loose segments: p50, p99 | 222, 477 | 18, 31 |
| First-time hunts of up to 2,000 lines: p50, p90, s | 3.2, 5.1 | 0.26, 0.85 |
| The store's reads a second | 112,000 | 60,000 |

## What is left

110 PB have 70 full routers and about 40 false probes, so a hunt there takes some 150 requests (calculated). That needs routers over routers.
