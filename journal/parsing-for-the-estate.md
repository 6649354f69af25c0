# Reading records, for the large estate

**Problem.** Indexing has 61% of the large estate's cores, and reading records (inflating, framing, parsing, decoding, dating and
schemas) was about a third of that. The aim was to remove a third of the reading, with every answer the same.

**Reading takes 22% less, and so the whole pass 6 to 8% less. The aim is missed.** Both figures are on top of taking records in runs.

All times are of a Zen 5 at a load of 50 to 140, by [compare.py](../experiments/indexing-pass), which gives each file to every
build in turn. *Reading* is that program without the segment and the rules, but with what the real pass asks of each record: its
forms, its doubts and whether it states a time. It is good to about 0.005, so the smallest gains below are not sure one by one.

## Each change

Three passes over 600 MB of the estate's mix. Each row has those above it.

| Change | Reading's time | By itself |
|---|--:|--:|
| **A record is dated once.** Its print asked whether it states a time, which searched again by the general path. A time with a year and an offset is now placed directly | 0.895 | 10.5% |
| **Absent names are turned away with one look each.** The filter has 2,048 slots and not 256, and the lists of named values are asked for by constants | 0.854 | 4.1% |
| A parsed record gives its text without a call | 0.850 | 0.4% |
| A run of backslashes is judged once, with no allocation, and no list of words is split for it | 0.836 | 1.4% |
| A window is looked up once for signs of encodings, not again if it has one | 0.831 | 0.5% |
| Framing passes over chunks with no bracket; UTF-8 is checked by vector; a block's marks take one pass, not three | 0.823 | 0.8% |
| The sifter's arrays are aligned, and cleared only when needed | 0.813 | 1.0% |
| Keys are compared with a schema's by vector | 0.807 | 0.6% |
| A schema knows whether it can repeat a key | 0.813 | Only rules ask: 0.28% of the pass became 0.05% |
| Syslog and access logs keep their times and names out of calls | 0.804 | 0.9% |
| Finding what a stream needs of its window writes no text; a block is checked while it is in the cache | 0.799 | 0.5% |
| The sifter's loop has no call in it, so that its tables can stay in registers | 0.794 | 0.5% |
| A record's time and line are not copied through the stack | 0.780 | 1.4% |

## All together

| New time against old | Reading | The pass, under all Sigma rules |
|---|--:|--:|
| The estate's mix | 0.78, 0.80 | 0.93, 0.92 |
| 400 MB of a new seed | | 0.93 |
| 126 MB of real logs | | 0.94 |
| Instructions with AVX2, by Valgrind, in six files | 0.82 | |

Segments, matches, times and forms were the same in all. So were the fields, readings and texts of the new seed, of the real logs,
and of 100,000 mangled lines.

Searches use the same code, and none of their steps got slower. With the inflating of whole files, which alone took 0.95:
looking for escapes took 0.96 (0.97 in instructions with AVX2), each record's text 0.93, and one field of each record 0.86.

It costs 1.8 KB more for each record of a run, and one set of keys for each new schema.

## Wrong guesses

- **We expected whole passes over the bytes to be the gain.** Two thirds of it came from work for each record: one question that
  was answered twice, and lookups of names that are not there. The program that timed the pass did not ask that question, so
  only a whole node's profile showed it.
- **We expected to plan dating and named values for each schema.** A search would then have to find every record's schema,
  which costs about what the plan saves. A better filter gained nearly all of it for both. It was not built.
- **Two hot spots were accidents of layout.** One store of 64 bytes took a sixth of the sifter, which we take for its lying across two
  pages of the stack. And `OnceCell` fills itself in a cold function, which stalled on reading whole what was written in parts.

## What stands in the way

Per cent of reading, before the last two changes:

| | | |
|---|--:|---|
| Inflating, its checksums, and the windows of seek points | 22 | [Near libdeflate](line-cost.md), and the sidecars must stay as they are |
| Signs of encodings, and decoding | 10 | Six look-ups for each 64 bytes |
| JSON: framing, quotes, and the walk | 11 | Three passes. Sharing masks could save some of the second's 2.3, but a block's masks would have left the cache |
| Schemas | 5 | One comparison for each key |
| Copies, and `memchr` | 8 | About 2 are the two layers that look for appended gzip and UTF-16. Their steps decide where seek points fall |
| Dating, with its lookups | 6 | A third is Okta's `published`, a weak name, which makes every field be judged |
| The text formats | 10 | No item has over 1.6 |
