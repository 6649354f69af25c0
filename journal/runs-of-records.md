# Less CPU for the large estate's indexing

The [estate's cores](large-estate.md#what-is-missed-and-why) were 98% busy, and indexing had 61% of that. The aim was 1.5 times as much indexing a core, with every answer the same.
This entry has the design of the pass, the index and the node's memory. [Parsing](parsing-for-the-estate.md) and [matching](matching-for-the-estate.md) have their own.

## Where the time went

[One node's share](../experiments/estate-indexing/README.md) at fcf80d82, on a busy Zen 5, ran at 42 MB a CPU-second. These are the shares of its indexing threads, by the inlined frames of 122,000 samples.
The right column is what was added or widened after the tag `baseline`, so it says what each addition costs by itself.

| Since the baseline | % | Added since | % |
|---|--:|---|--:|
| Chunks and tokens | 14.1 | Summaries of fields | 6.6 |
| Formats and framing | 13.9 | Decoding | 5.2 |
| Rules | 13.1 | Five million watched entries | 4.9 |
| Sorting and encoding | 5.7 | Times in any field | 4.2 |
| Inflating | 4.6 | Hashes and prints of lines | 3.7 |
| Addresses | 3.3 | Chains of tokens | 2.9 |
| Copies, allocation, the kernel | 8.2 | MACs and spaced hashes | 2.4 |
| Other | 4.3 | Schemas; numbers and values | 1.6; 1.1 |

The profile is flat down to single instructions: the 50 dearest have 13% of the samples. So we looked for a cost that all parts share, and found two.

## The code does not fit the cache

Cachegrind, with AVX2 and 32 KB for instructions, counted 109 instructions a byte and **2.1 misses of the instruction cache a byte**. That is 800 misses a record: each record ran through about 50 KB of code,
which pushed out what the next one needed. No profile shows this, since every function pays alike.

The pass now takes each step for a *run* of records before the next: format, readings, time, schema, findings, addresses, chunks, fields, rules. Each record of a run has a parser of its own, and one more numbers the schemas for all.

| Records and KB in a run | Time |
|---|--:|
| 4, 16 | 0.955 |
| 16, 16 | 0.937 |
| The same, with format and readings as two steps | 0.926 |
| 32, 32, likewise. Kept | 0.94 on another core |
| 96, 64; 128, 32 | 1.00; 1.01 of that |

Syslog, DHCP, DNS and web logs gain 10 to 20%, and JSON 3 to 5%, since its records are long and stay in few loops. Longer runs push the data out of the cache in their turn.

## The tables do not fit the TLB

The comparison program was always quicker than a node, and differed from it in one way that we had forgotten: nodes had [turned huge pages off](small-hunts.md). In a virtual machine each miss of the TLB walks two sets of tables.
Two nodes ran at once on the same four cores, with the same files.

| CPU-seconds | Without huge pages | With |
|---|--:|--:|
| Indexing threads | 47.6 | 43.6 |
| Merges | 4.9 | 3.6 |
| The runtime | 7.1 | 6.9 |
| Eight small hunts, 4.5 s apart on an idle node: median ms | 33 | 26 |
| Private memory, MB: idle; after indexing 600 MB | 6; 267 | 21; 312 |
| The peak while saving 512 MiB of rules, whose strings leave the ends of their blocks unused, MiB | 630 | 870 |

The pass alone gains 3.5%, and the watched lists' filter and fewer page faults give the rest. The slow first hunt that had turned them off did not show, but it depends on whether the host has backed the memory, so it may elsewhere.
Workers still have none. We thought of giving them only to indexing threads, through an arena of their own. That takes five unsafe calls and an arena of a fixed size, and was not built.

## Each change

[The pass](../experiments/indexing-pass/README.md) gave 600 MB in 88 files to each build in turn, under all Sigma rules, at a load of 60 to 160. A build against itself differed by up to 1%, so the last rows are near the noise.
Every file's segment and matches stayed the same, byte for byte, as did those of 126 MB of real logs.

| Change | Time | |
|---|--:|---|
| Runs of records | 0.94 | kept |
| Huge pages | 0.92 of a node's indexing | kept |
| A MAC read without branches, one code for each place of a single posting, and spaced hashes sought in the chunker's masks. Timed only together | 0.987 | kept |
| Batches of 30 KB for the chunker, in place of 16 | 0.986 | kept |
| Addresses as a step of their own | 0.99 | kept |
| One allocation for a field's counts | 0.995 | kept |
| One hash of a record for its print and its file's sum | 0.995, from the profile | kept |
| A record's values looked up in two loops, so that their misses overlap | 1.00, and 1.09 on flow logs | [lost](../experiments/indexing-pass/value-guesses.patch) |
| A thread's parser, builder and detectors kept between jobs | 0.995 at best | not built |
| The emitter run in larger bursts | 0.99 | within the noise |
| Fat LTO with one code unit | 0.98 | builds take three times as long |
| Profile-guided optimisation, trained on another seed | 0.93 | not taken |

Profile-guided optimisation gains twice what it [once did](indexing-speed.md#after-020), which fits the finding about the cache. But Spoor is installed with `cargo install`, which cannot train a profile, and a stored one is outdated by every change.

**A wrong guess.** A tenth of the summaries' samples lay on one load, so we expected overlapping those loads to save a quarter of their time. The second loop cost what it saved.

## All together

With the work on parsing and matching, indexing gained 1.31 times [on the estate's machines](large-estate.md#at-f30defc1), and 1.34 [on one node beside 0.5.0](cost-of-the-speed-work.md). **The aim of 1.5 is missed.** What is left is as flat as before.

## Also noticed

When files wait for a lease, discovery fetches and inflates each once more, to know it if it is overwritten. Two starved nodes spent 4.5% of their time on that. So a queue of files feeds itself a little. It is needed against false gaps, and stays.
