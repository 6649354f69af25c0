# Answers over files that keep an old reading

| Option | Verdict |
|---|---|
| A warning | A script gets exit 1 for a line that is there |
| A gap over every file that is due | Every answer is partial for the whole pass, weeks at the target's size, though nearly all files read alike |
| Search old blocks by today's reading | The index prunes by the old times and fields, so lines are still missed, and others come out of order |
| Search a second time, by words alone and over all time, and answer the query both ways in each old block | Chosen. It needs no list of what changed |

Words are the same in both readings, so the index still narrows the second search. Where the two answers differ, those times are a gap.
A search for text alone over all time has the same lines either way, and is not repeated unless its answer is made of their times or fields. Nor is one that starts over 26 hours after the upgrade.

The second search may read 1 GiB, a bound that was chosen and not measured. Past it, or where a block cannot be fetched, the answer is partial.

| Once only kept files remain, and the look fails | Verdict |
|---|---|
| A warning | Was chosen first, and [gave all-clears](bugs/unchecked_kept_file_is_no_gap.md) |
| A gap over all the time before the upgrade | One small kept file would make every scan of over 1 GiB partial for a year |
| Ask the ledger for the kept files, and look again at their times only | Chosen. It passes over up to 1 TiB of newer blocks by their rows. What is still unchecked is a gap up to 26 hours after the last such file landed |

| Lines that had expired by a misread time | Verdict |
|---|---|
| Look past the bound | Merges have dropped them |
| A gap for the whole upgrade | Weeks, for every source with a retention |
| A gap until the files that lie across the bound have had their turn, which comes first | [Chosen](bugs/misdated_lines_expire_in_silence.md) |

It does not see the time that a section's first lines inherited from a misread one.

## What was wrong with it

| Seen | Cause | Now |
|---|---|---|
| `NOERROR\tevil.com` hid its name until the file's turn | "Words are the same in both readings" was false: the old index has `tevil` | The look also asks for each word after `\n`, `\r` and `\t`. For bare words it asks for nothing else, so it reads next to nothing |
| A hunt of the last hour fetched 30,000 files, took 15 s, and reported 7 requests | The look covered all time, and was left out of the statistics | It leaves out files that landed over 26 hours before the range, and is counted |
| A source stayed in doubt until every other was done | Only the count after the round for all sources ended an upgrade | A source is counted as soon as its files are counted off |
| A source with a retention was partial for 55 s of a 57 s upgrade | Its misdated files are its oldest, and the queue is ranked newest first | The source's other files wait for them. A new rank would have changed a call between nodes |
| It was bounded by bytes, so small files could cost any number of requests | The bound was chosen with blocks of 1 MiB in mind | It gives up after 4,096 requests. From format 4, a hunt whose address is in 30,000 small files that all landed lately is partial after 4.6 s |
| It ran over every source for the whole upgrade | Any file could differ | Only over sources in which [the survey](surveys.md) has marked files |
| An OTLP batch and a guest's address were missed in silence until their turn | It read the old block's records, and asked for the address with its `@` | A block with an unopened batch differs, and the address is also asked for with `_` |

It still cannot see that a cut list would be framed otherwise. While format 5 is in force, and until the survey ends, answers go by the old reading and say so.
