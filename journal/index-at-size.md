# A segment of three million blocks

## The problem

A year is some 3,800 segments of 3 TB, and the largest that we had built was 16 GB. `examples/large.rs` makes the
blocks without the bytes: 3 million blocks of a few lines each, 200 sources, addresses bunched in 4,000 networks, and
words that are in half of all blocks. It merges 128 inputs into 330 objects, as many as 3 TB would have. Its tables
hold far fewer keys than real ones, so whatever grows with a table's size is understated in the "before" column.

Times are single runs on a busy machine, with the store in memory.

| One segment | Before | After |
|---|---|---|
| Absent hash | 1 request, 7 KB | 1 request, 4 KB |
| IPv4 address: median, most | 166 KB, 837 KB | 4 KB, 12 KB |
| IPv6 address: median, most | 313 KB, 2.9 MB | 8 KB, 10 KB |
| A /24: median, most | 174 KB, 4.2 MB | 86 KB, 303 KB |
| `10.0.0.0/8` | 12 requests, 21 MB | 2 requests, 54 KB |
| The blocks of an address that is in 2.75 million | 2.0 MB, 60 ms | 178 KB, 20 ms |
| Its count | 2 requests, 2.0 MB | 1 request, 4 KB |
| A word with 20 hits `AND` two common words | 5 requests, 817 KB, 5 blocks left | 3 requests, 13 KB, 20 blocks left |
| Finding 20 blocks in the block table, at 6 million blocks in parts of full size | 46 MB | 137 KB |
| Catalog record | 7,493 B | 3,303 B |

An indicator with 20 hits still takes three round trips: one request, then 20, then the blocks.

## Addresses are hashed after all

At 16 GB plain order had won, because a network is then one range. But the window that holds a key grows with the
table when keys are uneven, and an address is the commonest hunt.

| Option | Why not |
|---|---|
| More pieces in the layout | The catalog has room for dozens, and the error falls only in proportion |
| Permute the /24s and keep each whole (measured in `index-layout.md`) | A full /24 is a lump of up to 35 KB, and lumps lengthen every window |
| A directory of frames in the object (not built) | A second round trip in every segment |
| Hash addresses, and keep only their keys in order (not built) | Smallest, but a busy /16 becomes 65,536 lookups |
| **Hash addresses, and index each /24, /8 and /64 in order** | Costs 0.15% of the logs' size at 16 GB |

IPv6 had seemed safe, since each of its three fields was permuted. The earlier test had no large /48, and one
company's own network is exactly that.

Networks keep the uneven windows. They are the rarer hunt, and their lists are far fewer.

## Long lists

A long list's entry now holds its length and, for an address, the sum of its lines. Its blocks and its counts of
lines have a checksum each, so a search reads only the first. The probe learns the lengths before it reads any list,
reads the shortest first, and skips one that has over 16,384 postings for each candidate that it might rule out.

A probe used to give the coordinator a piece for each zone of 256 blocks: 11,700 for a common word, from each of
the first 64 segments, before the newest 1,000 lines could be read. It now gives the newest 2,048 blocks (16,384 with
no limit) and one piece that stands for the rest. That piece probes again, which is cheaper than carrying a set of
375 KB there and back.

## The block table needed padding

We expected rows to even out, as hashed keys do. They do not: an hour of tiny files has rows several times the size
of the next hour's, and one hit read 2.3 MB. The test's rows are a larger share of a part than real ones, so it
overstates this. Rows are so small a part of the index that the writer may now pad them by up to 128 bytes a
megabyte of logs, where that shortens the window. It used 50. Segments of nothing but tiny files cannot afford it.

## Merging

| 128 inputs | |
|---|---|
| Plan | 69 KB, 51 tasks |
| Longest task, of the median | 3 to 6 times, with jobs of 2 MB |
| Bytes read, of the inputs' size | 1.15 with jobs of 2 MB; 1.00 with jobs of full size |
| Most resident memory, at 6 million blocks in parts of full size | 731 MB |

Nothing had to change. Hashing the addresses also makes their equal key ranges equal work. Networks and numbers stay
uneven, but are under a tenth of the generated corpus's index.

## What still grows

- A count reads the whole list if the scope leaves out a source or a replaced file, or if a time bound falls between
  the address's first and last line: 2.1 MB and 50 to 90 ms for the busiest address.
- A substring whose grams are all common reads their lists: 1.3 MB and 50 ms.
- Decoding the layout takes 63 µs of the 160 µs of an absent lookup. At 40 hunts a second over 3,800 segments that
  is 10 cores of the whole cluster (arithmetic), so we left it. It was [halved later](line-cost.md#a-second-look).
