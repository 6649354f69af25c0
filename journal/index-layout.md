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
part before placing it and records the true worst case, so there is no overflow path to get wrong. With today's
terms the window is 11 KB in parts of 240 MiB, and 7 KB when the same data is cut into 320 objects. Parts stop
growing at that size, so a larger segment has more parts and the same window. We have not built one of a terabyte.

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
bend its line at up to 48 places. So IPv4 is in plain order, where every network is one range, and only IPv6 is
permuted. The price for IPv6 is that a prefix shorter than /42 reads the whole IPv6 table.

Still open: for uneven IPv4 the worst window was 0.6% of the table. Extrapolated to a few hundred megabytes of
frames in a terabyte segment, that is 1–2 MB. It stays one request, but not a small one.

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
the layout was 3,178 bytes and the whole record 6,655, or 4,141 after zstd, which the catalog applies. That was
measured with small parts, before IPv4 went to plain order; at 16 GB that change took the layout from 893 to 430
bytes.

## Fingerprints of 40 bits

Each bit costs an eighth of a byte per distinct term. Two sweeps of 100,000 absent terms met 1 and 27 false blocks.
Extrapolated to 11 PB that is 7 to 190 blocks per hunt, beside 5,000 lookups. Forty bits also leave 24 for the
block number, so building sorts single words.

## Sweeps

| Absent terms | Requests | Bytes | Time, store in memory |
|---|---|---|---|
| 1 | 1 | 12 KB | 0.3 ms |
| 10,000 | 60 | 248 MB | 32 ms |
| 100,000 | 64 | 251 MB | 122 ms |
