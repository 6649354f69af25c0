# A few routers for any estate

## The problem

A [router](router.md) had at most 1,024 members and was final at 1.5 PB, and each member was named in vain for one key in 1,024. Both costs grow with the estate.
On 38,723 segments, 0.4.0 took 130 requests for an absent hunt at the median and 970 at the p99, where the target is 20. A /24 took one for every segment.

An earlier trial had only raised the limits. Its median fell to 10, but its p99 rose to 584: lists of thousands of members filled the pages, which then had to give up precision.

## The floor

One router over everything would be one read. But a router is stored twice while it is rewritten, and must be rewritten to take in what is new, so the tail needs routers of its own.
With none over a sixth of the estate, that is 6 reads and one for each occupied class below: about 13 while files land. Naming a member in vain once in 2^f lookups takes at least f + 1.44 bits a key.

## The design

**A width for each member.** A fingerprint is the first bits of a key's position, and how many is fixed when the member is first routed. A merge copies them, so it reads no segment and
loses nothing. The old pages scaled their fingerprints to fit, which cannot be undone. One width for a whole router would waste bits on small members or lose those of large ones.
Members of one width are listed together, which costs nothing: the bits that a band saves on member numbers, it spends on gaps.

The width also settles terms of 46 and 50 bits. A member with short keys gets at most 46, so one lookup serves both kinds.

**Precision by the estate.** The width is the logarithm of the member's keys times the estate's segments, so all members together are named in vain about once. Those that were routed while the estate was small keep their
coarser width: growing from nothing to 38,000 segments sums to 1 + ln 37, or 4.6 (calculated).

**A page that runs over keeps its first positions**, and the rest go to the heap. Spilling its last bytes would be simpler, but then every key of that page takes a second read, since it must see every band.

**Networks are hashed onto the same line.** They lie in their segments by address, so each task of a large build would read all of every member's table. Such a build first sorts them
into routers of one object, with the same code, and merges those. A second table in order of address would route any prefix, but needs a second format, and two reads for clustered /64s. It was not built.

**Drafts.** The largest merge takes hours, and the catalog refuses uploads that are over six hours old. So the register names the objects as they come.

## On 38,723 segments

3.8 GB of generated logs, one file a segment, on one idle node with `--scale-down 29000000` and a store without latency. Every answer was checked. Each column is one run of
[year.py](../experiments/wide-routers/README.md).

| Requests: p50, p99, most | Hunts | 0.4.0 | That index, upgraded | Indexed anew |
|---|--:|--:|--:|--:|
| Absent, of six kinds | 2,400 | 130, 970, 1,522 | **16, 23, 313** | **14, 29, 3,728** |
| 1 line | 300 | 137, 1,122, 1,172 | 19, 26, 32 | 17, 31, 36 |
| 20 lines | 300 | 192, 1,103, 1,280 | 76, 105, 109 | 75, 108, 109 |
| 1,000 lines: p50 | 12 | 3,170 | 2,998 | 3,170 |
| An absent /24 | 97 | 38,454 | 14, 154, 154 | 13, 195, 195 |
| An absent number of 8 digits | 98 | 31,699 | 14, 63, 63 | 13, 62, 62 |
| An absent /64 | 100 | 0 | 14, 16, 16 | 12, 14, 14 |
| Routers, with the audit log's; their MB | | 81; 65 | 19; 152 | 12; 103 |

0.4.0 has only three hunts in each of the last three kinds. Its /64s lay outside the keys of every segment, which a layout shows with no request, so there a router costs more.
The new columns are from before terms had 50 bits, which no member this small uses.

The median and the p99 of absent hunts meet their targets, but the worst does not improve: one hunt met the fingerprint of a key that is in thousands of members. One /24 in a hundred passed 100 requests, probably in the same way.
Members that were routed early have the coarsest fingerprints, which is why the index that grew from nothing has smaller routers and the worse tail.

While the upgrade both replaced routers and indexed every file again, absent hunts took 388 at the median and 1,605 at the p99, and every answer was right. The two causes were not told apart.

## At true density

One slice of a router of 6,144 members with 7.8 billion terms each, merged by the real task from two routers. A quarter of the terms are shared, with as many in each doubling of members,
and each short ID is in 45% of the members. Bits are for each key of each member. Each row changes one thing, and is one run.

| | Bits | Reads: absent; in 9 to 30; 31 to 100; more members | Named in vain: mean; p99.9 | Asking, µs |
|---|--:|--:|--:|--:|
| **Pages of 4 KB, 96% full; lists over 512 bits in the heap; width 48** | **12.99** | **1.002; 1.00; 1.26; 2.00** | **0.16; 5** | **28** |
| Lists over 128 bits in the heap | 13.03 | 1.002; 1.59; 2.00; 2.00 | the same | 27 |
| Over 2,048 | 13.04 | 1.007; 1.01; 1.01; 1.32 | the same | 28 |
| None in the heap | 13.48 | 1.034; 1.04; 1.03; 1.05 | the same | 25 |
| Pages 90% full | 13.75 | 1.000; 1.00; 1.26; 2.00 | the same | 27 |
| 98.5% | 12.78 | 1.011; 1.01; 1.27; 2.01 | the same | 28 |
| Pages of 2 KB | 13.11 | 1.006; 1.01; 1.27; 2.01 | the same | 11 |
| 16 KB | 12.91 | 1.000; 1.00; 1.26; 2.00 | the same | 72 |
| Width 44 | 10.83 | 1.005; 1.01; 1.29; 2.00 | 3.06; 119 | 36 |
| 46 | 11.92 | 1.003; 1.01; 1.27; 2.00 | 0.87; 33 | 26 |
| 50 | 14.25 | 1.000; 1.00; 1.26; 2.00 | 0.04; 2 | 26 |
| No shared terms and no short IDs; the floor is 16.6 | 17.60 | 1.001 | 0.17; 2 | 27 |

A hunt asks about 14 routers, so at 1.002 reads each, 3% of absent hunts take a further round trip. That is why pages are not fuller, and why long lists are not left in them: 38% would.
The heap's read falls on hunts that go on to probe seventy members or more. A threshold of 2,048 bits would spare some of those, for three times the absent hunts that wait.

| One whole object of 262,144 | |
|---|---|
| Keys; size | 228 million; 370 MB, 8% of it heap. That makes routers 0.54% of the logs, without networks, against 0.40% |
| Merging | 38 ns a key under a load of 86 on 32 cores, and 401 MB of memory. Sorting without use of the inputs' order took 55 ns against 36 |
| The router's register | A value of 876 KB, of the 1 MiB allowed. With its objects' names 4.8 MB, and 0.74 MB compressed since they are consecutive. It decodes in 1.4 ms |

By extrapolation, 110 PB have 29 MB of such records in a snapshot, or 4.5 MB compressed, and rewriting the largest router takes up to 630 core-hours: 18 hours in half the slots of 36 machines, about once a month.

## How often to rewrite

`upkeep/examples/lookups.rs` runs the policies at true sizes, with merges that take their time. Lookups are at the peak, with filters, before false probes.

| | 11 PB: mean, p99 | Times written | 110 PB: mean, p99 | Times written |
|---|--:|--:|--:|--:|
| Narrow: eight of a class | 35.0, 47 | 4.5 | 106, 120 | 5.1 |
| One a class; each class 4 times the last | 22.6, 29 | 21 | 31.4, 39 | 20 |
| **8 times** | **21.2, 27** | **26** | **29.9, 37** | **29** |
| 16 times | 19.8, 26 | 39 | 28.6, 36 | 40 |
| 64 times | 19.7, 25 | 97 | 27.7, 35 | 105 |

Of the 29.9, routers are 13.7, large loose segments 4.3, and fresh ones whose filter is not built yet 11.8. So a larger ratio buys little. At 38 ns, 29 writes take 4.3 cores at 110 PB's mean rate, against 0.5 before (calculated).

## Numbers of 8 digits

They are routed, but their key is not exact: it has 32 bits, and the first groups of UUIDs share it. A scaled-down segment has a hundred such keys, so the table above flatters them.
By the sizes of their table, a finished segment holds 45% of all keys for the generator's logs and 7% for the real sample (calculated). A year's hunt then probes that share of the segments and not all, which misses the target of 100 requests.
A key of their own would not meet it either: one UUID in 43 starts with eight decimal digits, so such a year truly holds each number some thousand times. They cost the router about a twentieth of its bytes.

## What we got wrong, and what is left

- **A short key can lie in one object and be asked for in the next**, since its tail moves the position. The first version kept only keys within its object. It was found by reading, as it befalls about one key in 2^29.
- **We took 6 bytes of a table for a key.** Rare keys take under 5, which made fingerprints a bit too short. A test of false names showed it.
- **The tail remains, though thinner.** An absent term meets the fingerprint of a short ID once in 2^16 hunts at 110 PB, and once in 2^13 at 11 PB (calculated), and then probes all of that ID's members.
  On 35,150 segments that were indexed in two minutes, the dearest of about 800 absent hunts took 33 to 165 requests. A least width of 36 bits would remove the tail there, but only because such members are tiny: at true size all
  are wider already. Moving terms off the positions of short IDs would remove the true-size case, and was not built.

## Mending

One damaged page used to drop its router. At the large estate every hunt would then probe 6,000 members, for the hours of a build from their keys.

| Option | Verdict |
|---|---|
| Leave a hole that names all members | Nothing is read, but every merge must carry the holes on, for ever |
| Parity across objects | Not built. It costs bytes and a second pass in every build |
| **Build the one object again, from the members** | Built. Its terms are one short read of each member. Networks are hashed, so all their tables are read, but only one share is kept |

The register lists the damaged objects, and until they are mended only their keys name every member: one hunt in 262,144 for the largest router. A sweep loses only those of its indicators.
The router keeps its name and its members' numbers. A member that is gone by then has no keys in the new object, and a cursor's snapshot may still hold it, so it ceases to be a member.
A merge that meets damage still starts again once that is mended. Nothing here was measured at true size.
