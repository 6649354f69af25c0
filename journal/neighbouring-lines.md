# Comparing a line with the one before it

A week's trial had to export to Python to find a beacon or impossible travel. Both compare each line with its group's last one.

## Where `delta` runs

| Option | Verdict |
|---|---|
| In each worker, with each slice's first and last line of a group joined afterwards | Not built. It is exact only if slices do not overlap in time, and files from two hosts always do |
| On the coordinator's stream of lines, which is merged by time | Not built. Its memory would go by groups, not lines, but the stream is newest first and feeds no table, so `stats` after it would need a second path |
| A shuffle by group | Not built. Nothing else needs one |
| **A fourth kind of partial, which holds the lines' needed fields, and a row stage** | Chosen. Retries, hedges, the memory budget and every later stage work as for any table, and `histogram 1h \| delta count` comes with it |

The price is memory by lines. With a time and two short keys a line counts as about 220 bytes, so 512 MiB hold a little over two million.
The parser finds the fields that later stages name, so nothing else travels. A file's name is kept once.

## Choices of meaning

- The previous line is the group's last even if it lacks the field, as for SQL's `lag`. Skipping it would pair a latitude and a time from different lines.
- `stdev` keeps exact sums of the numbers and of their squares. Welford's method depends on the order of merging, and the same sums in doubles cancel to nothing for 31-digit numbers that differ by 1.
- `distance` takes four numbers, and one `delta` may take several fields. Decimal differences are exact, so `lat - north` is the previous latitude, and no `lag` stage is needed.
- `parse all` keeps repeats in a value as written. Among an object's pieces and a value's layers of decoding, each match counts once, since a layer repeats most of the last.

100 random pipelines with these stages are compared with DuckDB's `lag`, `stddev_samp` and `regexp_extract_all`.
