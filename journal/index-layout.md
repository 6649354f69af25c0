# One request per segment, whatever its size

Unless it says otherwise, each figure is from `examples/measure.rs` on the 16 GB generated corpus, merged into
one segment of 17,058 blocks. The variants are in `experiments/index-rules`.

## The problem

A year is some 5,000 segments, and a worker starts knowing only each one's catalog record. A second dependent
read doubles a hunt's requests and adds a round trip, and the record must stay near 4 KB for the map of all
segments to fit in 20 MB. So a few numbers must lead from a key to its bytes, although entries vary in size
from 4 to over 130 bytes.

## Placing frames

| Option | Bytes read for an absent hash | Cost in size |
|---|---|---|
| Frames packed end to end, found by interpolation | 52 KB, growing with the root of the size | none |
| The same, with homes 2% apart and a frame waiting for its home | 7 KB | 2% of the frames |
| Fixed pages with overflow | not built: an overflow is a second request | |

The second is a queue with 98% load, whose length does not depend on how long it runs. The writer sees a whole
part before placing it and records the true worst case, so there is no overflow path to get wrong. With format 1's
terms the window was 6 KB, and it is 9 to 11 KB since we traded slack for bytes ([sections](sections.md#winning-bytes-back)). Parts stop growing at 240 MiB, so a larger segment has more parts and the same window.
`index-at-size.md` tells what happened at three million blocks.

The same placement serves the block table, whose rows vary as much. That is why 20 hits take three round trips.

## Addresses

Networks want keys in order, and interpolation wants them even. We first permuted the middle 16 bits of an IPv4
address, keeping each /8 and /24 whole, and were sure that plain order would fail. It did not:

| Data | Plain order | Permuted |
|---|---|---|
| Generated corpus, public IPv4 | 5 KB | 4–5 KB |
| Generated corpus, 10.0.0.0/8 | 2–4 KB | 18–20 KB |
| 20 million IPv4 lines in 4,000 uneven networks: median, worst | 3 KB, 177 KB | 45 KB, 123 KB |
| 2 million IPv6 lines in 4,000 uneven /32s: median, worst | 114 KB, 394 KB | 12 KB, 12 KB |
| Size of that IPv6 table | 10.1% | 16.0% |

A full /24 is a lump of kilobytes, and lumps lengthen the queue more than unevenness does when the writer may
bend its line at up to 48 places. So we chose plain order for IPv4. That was wrong for large segments, where the
windows grew to a megabyte and more. Addresses are now hashed whole, and networks have their own tables (`index-at-size.md`).

Keeping each address's first and last time cost 0.23% of the logs' size (0.28% to 0.51% for both tables). Without
it a sweep reads up to two blocks per address per segment, so we pay. A time per posting was not built. The
stored times cannot be corrected when a merge drops a file, so they are then marked unknown, and the reader names
the blocks that may hold the extremes.

## Block order

Ordering a merged segment's blocks by source would shorten some lists, but every list would need sorting again,
and no task could start before the order was known. We append the inputs instead and let interpolative coding
find the runs. A round of merging costs 0.4–0.6 ns per byte of logs. One merge of 213 inputs peaked at 464 MB of
heap, and made 3,861 reads.

## The catalog record

By our count the first encoding spent about 28 bytes a part, and names 14 bytes an object: 20 KB for 3 TB of logs,
five times the budget. Now the parts of a table have equal key ranges and sizes rounded to 9 bits, the layout
keeps only differences, and a task's objects have consecutive names. With 320 objects, as many as 3 TB would have,
the record was then 6,655 bytes, half of it names. Storing each run of names as its first and its length, and no
longer spending pieces on addresses, made it 3,303 bytes for 330 objects, of which the layout is 2,229.

## Fingerprints of 40 bits

An absent term meets, on average, the table's postings divided by 2^bits. The 16 GB corpus has 33 million hashed
terms with 86 million postings, which predicts 7.8 false blocks for 100,000 absent terms. Three such sweeps met 1, 1
and 94: the mean comes mostly from rare collisions with common words. Both widths were built.

| | 40 bits | 44 bits |
|---|---|---|
| Index at 16 GB | 2.75% | 2.85% |
| False blocks in a hunt over 11 PB (extrapolated) | 54 | 3.4 |
| Their requests, three each, beside 3,800 lookups | 4% | 0.3% |
| Absent hunts that meet none, and so end after one round trip (extrapolated) | none | a quarter or more |

Addresses are exact and meet none. We kept 40. The false blocks put no target at risk, while the index is 2.94% at
1 GB and would pass 3%. It is close: at ten hunts a second, all of them for hashes, the extra requests would cost more
than the 11 TB of storage saved. Forty bits also leave 24 for the block number, so building sorts single words.

## Sweeps

| Absent terms | Requests | Bytes | Time, store in memory |
|---|---|---|---|
| 1 | 1 | 6 KB | 0.3 ms |
| 10,000 | 38 | 155 MB | 31 ms |
| 100,000 | 39 | 157 MB | 155 ms |
