# Finding spilled groups

**Problem.** [Counting](counting-in-shards.md) all but stopped past about 54 million groups, and fell far behind when spilled windows closed.

**The floor.** Ruling a group out takes about four bytes a piece and one miss of the cache. A piece that is needed takes about 35 bytes to read.

| Cause | Now |
|---|---|
| The pages' keys were dropped at a third of the memory, while groups, seventy times as large, kept the rest | Tables that are in use borrow up to three quarters of the groups' memory |
| A question asked each page of the span, unless a sketch answered, which could not be made anew without the keys | Up to 256 pages share a hash table. The sketch is gone |
| A page was read and inflated whole for one group | Blocks of 4 KiB, read by range |
| The windows of one moment need a little of every part of every page | Pieces that continue one page's windows lie together, as a lot |

Rejected by reasoning: pages of narrow ranges of hashes, since random groups still touch them all; and passing over windows that cannot be met,
since each window's start depends on the one before.

## Results

The example `counting`, in matches a CPU second. Each is one run of a debug build at a load of 25 to 105, and includes the rows above it.

| Change | `>= 1000` in 48 MiB, at 9 million groups | `= 6` in a minute, in 512 MiB, at 18 and 24 million matches | Bytes read a match, at 24 million |
|---|---|---|---|
| None | 42,000, from 191,000 | 46,000; had not reached 21 million after 500 s | |
| Tables and blocks | 59,000 | 61,000; 36,000 | 1,100 |
| Borrowing mended, lots, and zstd's contexts reused | 162,000 | 60,000; not reached | |
| Each group's weight kept beside it | | 69,000; 40,000 | 775 |

The first column's alerts were checked against brute force. Its 9 million groups are as many for their memory as 96 million for 512 MiB. It
slowed to 119,000 at 12.6 million, where the tables no longer fit. The second column's runs were stopped before their check.

The first version gained next to nothing. It fixed what the tables could borrow before it wrote new pages, so each new table pushed one out.

Windows that wait are still not level. Their profile is flat, and they read twenty times the floor, probably as stray pieces join distant ranges.

## The longest test

Nearly a third of it was zstd making a context for each tiny page, and over a third the kernel passing work between threads. With no room at all,
a large window was also scanned once for each of its bytes. A share now has room for two matches.
