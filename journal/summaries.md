# Counting without a scan

`* | count by eventName` read every block, which for a year is 11 PB. The targets were an exact answer in 5 s, for under 0.1% of
the logs and under 3% more CPU to index. **The last is missed: indexing takes about 5% more.** The first holds in a scaled-down year,
but would not in a true one where the time range ends among the logs.

Figures are from builds without LTO on 32 shared vCPUs, with generated logs. † is calculated. The first sections are of commit 74140635, and
[the last](#bringing-them-to-format-6) says what has changed since.

## What to keep a summary of

| For each | A year's query | Where a range or a replaced file cuts it | |
|---|---|---|---|
| Block | 10^10 entries† | One block is read | Too much to read. A prototype took 0.17% for 64 values, without times |
| Source in a segment | 3,800 small reads | Up to 3 TB is read, for ever once a merge drops a file | Not built |
| Group of √n MiB, and also each source | The same reads | Up to 1.7 GiB for each group | Chosen |

A merge cannot subtract a replaced file, since its text may be gone, and upkeep reads no logs. So its group is scanned from then on.
Logs that are appended to spoil groups in this way all the time.

One long user agent would have spoilt its field for a whole group, so counts list the few blocks that they leave out.
The lines that lack a field have times too, or `min(@time) by f` would be wrong in its null row.

A name may be asked for in any case, and may be found inside a wrapper. A summary is kept under the name in small letters, and gives
up a block in which one line has that name at two paths. Only there does the spelling decide. CloudWatch's `message.` is never counted.

## The cost to indexing

Shares of the CPU of `examples/measure` on 1.4 GB, by `perf`, net of the old walk for numbers. Each row adds to the one before.

| Step | Added CPU |
|---|--:|
| Each node finds its name by a guessed successor, and its value in a hash table ([kept](../experiments/summaries/README.md)) | 11% |
| One plan for each exact sequence of keys. A value that has not changed is one comparison, and only new values go on to the numbers. Values that hardly repeat are given up early | 6.6% |
| A schema is checked in place and not copied; the table probes linearly; no 128-bit comparison through memory | 5% |

I had guessed 5% for the first and 1% for the second. The lookups wait for the cache, which counting instructions does not show.

Whole nodes indexed the same 2.8 GB side by side, at load 28 to 81. Pinned to the same cores, the new one took 1.06, 1.07, 1.08 and 1.14
times the CPU seconds. Unpinned it took 1.03, 1.06, 1.22 and 1.23. They did not end with the same merges. What is left is spread out:
lookups 1.5%, checking schemas 1.2%, new values 1%, and allocating, packing and merging the rest.

## Size

| Segments | Summaries, % of the logs |
|---|--:|
| 1.4 GB, eleven kinds of log as one source: with fixed caps; giving up values that hardly repeat | 0.53; 0.25 |
| One source each, of 1.2 to 6.7 GB: all 32 GB; the worst, Okta | 0.012; 0.16 |
| 8.5 MB, as in the scaled-down year: all that `fieldsummary` read | 0.49 |

Groups grow with the root of a segment's size, so one of 3 TB should take far less†.

## Queries

32 GB in 3,783 segments, three nodes of four cores, S3's latency and 1% errors, at load 15 to 19.

| Query | Seconds | CPU seconds | Requests | Scanned |
|---|--:|--:|--:|--:|
| `count`, three runs | 0.48–0.78 | 0.4 | 3,900–4,200 | 0 |
| `count by eventName`, three runs | 0.35–0.43 | 0.4 | 3,850 | 0 |
| That with first and last times, as a scan. Its rows equal the summaries' | 8.8 | 85 | 18,000 | 32.6 GB |
| `count by status`, from the fifth day | 0.79 | 0.9 | 4,850 | 170 MB |
| `fieldsummary`, two runs | 2.2–2.3 | 5.5 | 7,100 | 0 |

A true segment's entries are larger, and mostly take a second round trip. Where a range ends among the logs, every group that spans
that instant is read. With files of five minutes at 30 TB a day that is at least 50 GB†, or 130 CPU seconds†, for each end.

A hunt for 20 lines took 222 to 233 ms at the median, and 224 to 234 ms before: three runs each in turn, on two indexes of those logs.

## Counting a hash from the index: not built

An address is its own key, so its count is exact. Any other identifier is a hash of 46 bits, which about three blocks of a year share with any
term†, and only reading them shows that. Wider keys and a count for each block would make that rarer and never exact, and would
add to the largest table. Such a count reads the sections that hold its lines.

## Bringing them to format 6

The code predated several invariants, and each of these would have given a complete, wrong answer.

| Case | What went wrong | Now |
|---|---|---|
| A source is split | Groups kept the old source's ID, so the new one counted nothing | The merge that extracts the files renames the groups that it keeps whole |
| A line that only mentions its date outlasts the retention | Its group lay before the bound and was passed over | A group also keeps where its blocks' times end, and is chosen by those, as blocks are |
| `count(f)` of an empty list | It had become no value to a measure, while it is still a key of `by` | A field that holds an object or an empty list is not counted in that block |

`fieldsummary` gave a gap where a group had thousands of names, and could spell a name otherwise than a scan. It now scans such
a group, and both take the least spelling. A warning that a shipper and its line share a name needed nothing: such a block is scanned anyway.

A worker sees from the job whether summaries fit it, so the job has no new field, and no switch turns them off. `@file=*` gives a scan to compare with.
A layout or a merge's reply without summaries has the bytes that it had before.

The keys that said which blocks have a field were left out. They would add to every block's keys and change the plans of filters, for scans that are rare.

### Size again

I had expected the 0.012% above, but that was of segments of several GB. One segment for each of eleven sources, 3 GB in all, gave:

| Least size of a group | Summaries, % of the logs | CloudTrail | Okta |
|---|--:|--:|--:|
| 16 MiB | 0.18 | 0.37 | 1.17 |
| 64 MiB, chosen | 0.014 | 0.030 | 0.011 |

The fall is more than fourfold because fields such as a user's name pass 1,024 values in the larger group and are given up. They would be at the next merge
anyway. A range that ends within a small segment's group now scans up to 64 MiB there. A stricter rule on values for each line was not tried:
what a fresh segment gives up is lost for good, also for fields that a large group could keep.

### Time again

These are of builds with groups of 16 MiB, on a machine at load 100 to 400.

| | Without | With |
|---|--:|--:|
| CPU seconds to index and merge those 3 GB, side by side, four times | 51.6, 44.7, 45.2, 44.1 | 53.1, 47.9, 47.4, 46.2 |
| Requests of 15 kinds of hunt with up to 20 lines | 5 to 50 | the same, kind for kind |
| `count by eventName` over 1.2 GB in a local index | 1.8 s, 462 requests | 0.012 s, 2 requests |
| `count by` over 3,800 tiny segments, in simulated time with S3's latency and 1% errors | | 0.26 s, 3,942 requests |

About 1% of the CPU goes to finding each record's schema, which rules need too. No year of full-sized segments was counted.
