# Parquet

## The problem

Security Lake and many pipelines deliver only Parquet. Such a file failed, and made every answer of its source partial. Spoor reads a forward
stream of text and finds a block again by one range of it. Parquet is read from its end, and a row lies in as many places as it has columns.

The targets were hunts within 1.5 times the wait for the same events as gzip JSON, indexing as fast for each event, and bounded memory.
**The second is missed, by 24 to 39%.**

## In place, or a copy

Three ways ran at once on the same events ([method](../experiments/parquet/README.md)): 4 GB as JSON, in files of 15 MB on average, with no page index.
Each cell has the range of three runs, at a load of 11 to 27 on 32 cores. Every answer was checked.

| | gzip JSON | **Copy** | In place up to 2 MiB, else a copy | In place |
|---|--:|--:|--:|--:|
| Index | 211 MB | 710 MB | 579 MB | 221 MB |
| Indexing, µs an event | 4.8–5.6 | 6.5–7.8 | 5.9–7.4 | 5.1–6.8 |
| 20 lines: p50, ms | 305–317 | 308–316 | 325–342 | 614–726 |
| p99 | 437–480 | 525–543 | 478–554 | 992–1,214 |
| MB fetched | 1.5 | 2.8 | 9 | 87–109 |
| 1,000 lines: p50, ms | 484–497 | 453–479 | 795–947 | 5,594–6,502 |
| p99 | 768–906 | 650–736 | 1,227–1,550 | 6,181–6,739 |
| Requests | 713–737 | 589–595 | 528–565 | 287–308 |

A run has 55 to 130 hunts of 20 lines, and 43 to 88 of 1,000, but only 8 of those in place. So a p99 is the slowest or the next to it.

In place, a block is a range of rows, and its sidecar the footer. A hit fetches the row group, passes the pages before its own without
decompressing them, and goes on to later blocks of the same group. The corpus flatters it: 1,000 lines fall into 266 files and share their row groups,
where in a year of logs each would fetch its own. It could be made quicker by spelling only the dictionary values that it needs, but it must still
fetch 5 MB a hit, against 0.14. With a page index it would make a request for each column.

The copy was chosen, since only it keeps both hunts within the target. It is dear. For a terabyte of events as JSON, at $23 a TB-month:

| Dollars a month | Files | Index | Both | With the files archived, at $1 a TB-month |
|---|--:|--:|--:|--:|
| gzip JSON | 3.01 | 1.21 | 4.22 | not searchable |
| Parquet, in place | 2.50 | 1.27 | 3.77 | not searchable |
| Parquet, copied | 2.50 | 4.08 | 6.58 | 4.19 |

If all of 11 PB were Parquet, the copy would add $31,000 a month, and archiving the files would save $26,000. Whoever must keep them
for Athena pays in full. The mixed way saves a quarter of the copy, as most bytes are in large files. Any reading in place also fixes for ever how each
value is spelt, since a block's checksum is of its JSON.

A copy in columns was not built. The Parquet itself, with dictionaries over whole files, is only 13% smaller than the copy's 499 MB.

## Writing the rows

| On one core, for a row of 600 bytes | µs |
|---|--:|
| The crate's row API, before any JSON is written | 7.9–11.1 |
| Spoor's, with the JSON | 1.1–1.4 |

The crate decodes footers, pages and values. Spoor decodes the levels and the places in a dictionary itself, because the crate gives only a dictionary's
values, each with a counted reference. Each of those becomes JSON once, with its key and comma, and a row is made by copying.
Arrow is left out, which spares everyone its build.

Reading, with the copy's compression, went from 366–397 MB/s of JSON to 373–427 by copying short values at a fixed length. Taking plain strings
without the crate and seeking escapes eight bytes at a time, measured together, brought 414–437. Those are two runs each at a load of 65.

We guessed that writing from columns would be enough to match gzip. It cannot be, with a copy: gzip is read at 1,073 MB/s in place and at 565 with
`--copy always`, so compressing the copy costs as much as inflating does. Parquet, at 439, would have to be decoded for nothing. The larger segments
must be built and uploaded too.

## A stream that must be read from its end

Fetching ranges would have needed a second kind of input for each caller: the download that is hashed as it passes, the trial process's pipe, an upload,
and the comparison of versions. The codec keeps the stream instead, beyond 16 MiB in a temporary file, and no caller changed. The price is that
a preview fetches whole files, and that indexing starts when the download has ended.

`rule test` peaked at 84 MiB on a row group of 18 MB and at 116 MiB on one of 269 MB.

## What the checks found

- The first version counted a repeated field as optional too, because the crate's `is_optional` means "not required". Flat tables and simple lists passed.
  AWS's samples and Apache's `parquet-testing` failed at once, and loudly, because the reader demands that all of a group's columns agree on its levels.
- Of the 107 files of those two that pyarrow reads, 98 give the same rows. One differs only in the spelling of a subnormal float, one in showing a JSON column as JSON, and
  in two pyarrow loses rows after an empty page. Two fail their checksums, which pyarrow does not test. Three are malformed in ways that it forgives,
  and fail here with a cause.
- The crate recurses over a schema with no limit on its depth, so the footer is walked first. That also tells encrypted columns from damaged ones.
