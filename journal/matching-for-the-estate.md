# Rules and watched lists on the large estate

**Problem.** On the estate's mix, a whole node's indexing threads gave about 14% of their time to the Sigma rules and 5% to five million
watched indicators. The aims were half of the first, and under 2% for the second. **The second is met in the pass alone. The first is missed: rules
cost about a quarter less on generated logs, and only some 5% less on real ones.** No whole node was timed with these changes alone.

Each file went to the builds in turn, by [the pass](../experiments/indexing-pass) with a clock around the detector or the watcher, and without
link-time optimisation. That was on one core of a Zen 5 at a load of 120 to 200, where these ratios are good to 3 or 4%. All builds gave the same segments and matches.

## Rules

| Time in the detector, against the build before | Generated, 600 MB | A new seed, 400 MB | Real, 124 MB |
|---|--:|--:|--:|
| Parted hashes are sought only where a mark recurs | 0.91 | 0.90 | 1.00 |
| Prefilters are built around their first block | 0.86 | 0.86 | 0.95 |
| The same, once records came in runs | | 0.88, 0.86, 0.86 | 0.97 |

Together they took the whole pass to 0.954 on the new seed.

**A keyword that looks like a hash.** One Linux rule seeks a long row of `A`, which is hex, and the web rules have such a literal too. So every syslog and web line was
searched a second time for MAC addresses and for spaced bytes. The profile had booked that to the tokeniser, and only a count of the prefilter's
steps showed it. A look at every 29th byte now rules out nearly all lines. DHCP lines, which all have a MAC, take 0.45 of the time. Searches for hashes share the code.

**The first block as a sample.** A prefilter chose its grams and its clues from the rules alone. So it filed literals under `http` and `appl`, which every web
line has, and took `c:\users\` and `AssumedRole` for rare. It now parses up to 256 records of the block that first needs it, and avoids what they hold.

| For each generated record, before and after | Grams found | Counters raised | Rules tried |
|---|--:|--:|--:|
| Sysmon | 14.9, 8.3 | 24.2, 10.2 | 1.5, 1.2 |
| Web | 6.2, 3.1 | 4.1, 4.1 | 0, 0 |

It costs building: 50 to 150 ms more for all the engines of the real logs, once for each version of the rules. A first block that is unlike the
rest can cost speed, but never a match. Building twice, the second time from counts, would be surer, but needs twice the time and memory.

### What failed

The patches are in [experiments/rule-prefilter](../experiments/rule-prefilter).

| Change | Time in the detector, generated logs |
|---|--:|
| A table of whole values by both ends and the length, and no empty tables | 0.99, 0.96, 1.01; on real logs 1.04 |
| Dealing the short grams into groups that pass few places of the sample | 0.99 |
| Four times the slots for small tables | 1.02 |
| Every eighth position for more sets, with up to 30 or 70 literals left to the vector | 0.99, 0.98 |
| A second bit for each gram, tested before its entries are read | 0.97 |

We had thought that misses of the cache in the tables' headers were a tenth of the cost, since the profile showed them there. They only moved to the next load.

### What stands in the way

The profile is flat. On text logs the probes take 30% of the detector, the vector scan 15%, routing 15% and found grams 13%. Keyword rules need every byte of a
line to be looked at, and a probe is ten instructions for four or eight bytes. On Sysmon a quarter goes to the matcher, mostly for rules that are all negation and so
have nothing to look for. Hashing the grams by vector was not tried.

## Watched lists

A block has some 23,000 keys. One filter of 20 MB let about seven absent ones pass, and each was then sought in every part's table, one miss after another.

| Time in the watcher, against the old | Small pages | Huge pages |
|---|--:|--:|
| A filter of 5 MB before one of 15 MB | 0.57, 0.57 | 0.68 |
| And prefetching, in the filters and the tables | 0.38 | 0.32 |

The memory is the same, and a seventh as many absent keys pass. First filters of 6.7, 5, 3.3 and 2 MB gave 0.56, 0.57, 0.61 and 0.74.

We expected the small filter to stay in the cache. It does not: other work clears it between two blocks, and without prefetching the gain came from the tables.
A plain read took 12 ns a key, since few can be under way. Prefetching 96 or 200 keys ahead took 4 to 7 ns from 5 MB, and gained nothing on 20 MB in small pages,
so each change needs the other. It is one line of `unsafe`, for 1 to 1.5% of indexing. Sorting the keys first, or reading the whole filter in order, was no quicker than plain reads.

Remembering the keys that were ruled out was not built. Three in ten repeat within their block, where they already hit the cache, and only two more within their file.

## Counting

After every commit the counting duty serialised each source's settings, and looked each source up four times to learn of denied files. It now follows the sources only when
the snapshot's stamp has changed, takes the failing ones from the unusual sources, and looks none up. Those steps had about 4% of the runtime's samples with 2,000 sources.
The gain was not measured. Each commit still costs three walks over the sources, one of which copies their coverage, because a snapshot cannot say which sources changed.
