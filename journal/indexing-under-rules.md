# Indexing under all Sigma rules

The first sections are of 74140635. [Its port](#the-port) was measured apart.

The target was 1.3 times 0.3.0's speed per core, with all that 0.4.0 adds. **It is missed: the two are level.** These are CPU-seconds of a whole
node of 4 cores, merges included, for 4 GB of a seed that nothing was tuned on. Release builds ran in turn on a Zen 5 at a load of 12 to 29.

| | Runs, in order |
|---|---|
| 0.3.0 | 38.9, 42.3, 38.3 |
| New | 38.4, 48.0, 38.9 |

Every run gave the same 359 alerts. One further run of both at once took 45.9 and 45.8.

```
spoor-lab generate logs --size 4GB --seed 918273
experiments/wide-pass/indexing.py --logs logs --rules SIGMA OLD_SPOOR target/release/spoor
```

## Each change

The profile was flat: the tokeniser had a sixth, and nothing else a tenth. Valgrind counted the instructions of [the pass](../experiments/indexing-pass)
with AVX2, on 250 MB. It began at 94.5 a byte and ended at 85.2, before blocks had 16 sections.

| Change | Instructions a byte |
|---|--:|
| Sparing calls to formats that a line cannot have | -1.5 |
| Validating UTF-8 only where a text is not ASCII | -1.1 |
| Our own parser of IPv6 addresses | -0.6 |
| *Summaries of fields came in* | +5.0 |
| Inlining loops that had been compiled without vector instructions | -0.6 |
| One number for a record's schema, by which summaries, routing and prefilters keep their plans | -7.1 |
| Ruling out formats by table; trying the last schema first | -1.3 |
| Sieving out fractions of seconds, and numbers that a stride cuts | -1.3, and an eighth of the tokeniser's time |
| Making a pair's term as the pair is made | -0.3 |
| Inlining the test of a backslash and lists of two | -0.3 |

The rest is other work, such as the new inflater. Times of the pass differed by 2 or 3% between runs, so only the plans showed clearly: 5 to 9% on
generated logs, and 9% on 124 MB of real ones. Builds were compared by a checksum of each file's segment and matches, and agreed. That was not done
for the UTF-8, IPv6 and last rows, which only tests cover.

## Where the gain went

We expected a tenth, and timed a whole node too late to find out. One run with none of these changes, no summaries, 8 sections and no LTO took 1.035 times 0.3.0's.
In the last profile routing had fallen from 4.2 to 1.0%. But copying had risen from 2.6 to 3.4%, the walk of the fields from 5.5 to over 8%,
and the tokeniser seemed no quicker than in 0.3.0. We suspect the 16 sections, which were never counted by themselves. Fewer instructions may also buy less time than we assumed.

## What failed

- Inlining the visit of each sign of an encoding seemed to cost 1 to 2% of time with AVX-512, and was taken back.
- Filing long literals of rules under eight bytes changed their scan by +8 to -9%, which is at most 1.5% of Windows logs' pass.
- We thought that the chunk cache let many repeats through. They are 1 to 11% of the tokens of generated logs. Fractions of seconds and IPv4 addresses were far more.

## The port

Its changes to `records` and to the rules were ported apart from the tokeniser's and the summaries, and timed one after the other.
[The pass](../experiments/indexing-pass) ran with all Sigma rules, giving each file to the three release builds in turn on one core of a Zen 4, at a load of 57 to 74.

| Thread time against the build before the port, three runs | Generated, 300 MB | Real, 250 MB |
|---|--:|--:|
| Before, ns a byte | 14.9, 14.9, 13.5 | 14.8, 15.0, 13.5 |
| `records`: formats ruled out by table, UTF-8, inlining, the lanes | 0.93, 0.91, 0.95 | 0.91, 0.92, 0.95 |
| And plans for each schema in routing and prefilters, with the parsers of IPv6 and MACs | 0.89, 0.85, 0.87 | 0.87, 0.85, 0.87 |

The last two builds gave the same segments and matches for every file. All three ran before [the lanes' stall](line-bytes.md#the-port) was mended.

The old and the new `records` were also linked into one program, and gave the same records, times, fields, readings and summaries under the readings of formats 4, 5 and 6: for 1,237 files
(the public samples, earlier bugs' inputs, respelt copies of those, and generated logs) and for 150,000 short files of mangled lines from the tests. Each read the other's blocks alike, and under formats 4 and 5 the blocks' bytes were equal.
