# Entering a gzip file in the middle

## The problem

To resume inflating takes a bit position at a deflate block boundary and the 32 KiB before it. Those windows, packed
with zstd, were 0.38 to 0.82% of the logs: a sixth of the index's whole budget. And inflating is most of a scan.

Figures are from the `reading` example of `spoor-records` on 77 to 192 MB of each generated source, on one core of a
busy AMD EPYC. Repeated runs differed by up to a third under load; where there were two, the better is given.

## Where blocks end

A block ends with the record that crosses the first deflate boundary after 7/8 MiB. The next block then starts less
than a record after its seek point, and a scan fetches each byte about once (a test holds it under 1.05 times).

## Smaller windows

Only a fifth of a window's bytes (20.3% over 1,083 windows) is ever referred to. zlib does not say which. Inflating
the next 32 KiB twice, with windows that spell out their own positions, does.

| Stored for 1,083 windows, in MB | zstd 1 | zstd 3 | zstd 19 |
|---|---|---|---|
| The whole window | 5.86 | 5.79 | 5.16 |
| **Unused bytes blanked** | **2.62** | 2.59 | 2.36 |
| Blanked, with runs coded by hand | 2.53 | 2.49 | 2.36 |
| Only the used bytes, with no positions | 2.09 | 2.06 | 1.94 |

Blanking brings windows to 0.18 to 0.32% of the logs, and slows streaming by 1 to 10%. The last row would save
another 0.05% of the logs, but every search would have to work the positions out again.

That was format 1. When blocks got more windows, the last row won after all, and the two passes went
([sections](sections.md#windows)).

## Quicker inflating

| MB/s | CloudTrail | Sysmon | Okta | Zeek | flow | firewall | web | syslog |
|---|---|---|---|---|---|---|---|---|
| Whole files (`experiments/inflate`): miniz_oxide | 2,076 | 1,507 | 2,533 | 1,235 | 1,198 | 1,130 | 1,647 | 764 |
| zlib-rs | 2,454 | 1,851 | 3,222 | 1,405 | 1,356 | 1,234 | 1,852 | 923 |
| libdeflate | 3,966 | 3,069 | 4,679 | 2,419 | 2,814 | 2,444 | 3,251 | 1,697 |
| Reopening blocks, with checksum and framing: zlib-rs | 1,905 | 1,807 | 3,052 | 1,470 | 1,435 | 1,277 | 1,841 | 978 |
| **libdeflate** | 2,345 | 2,372 | 3,713 | 1,866 | 2,083 | 1,762 | 2,332 | 1,257 |

We had assumed that libdeflate could serve only whole small files, since it takes no dictionary and no bit offset.
But both can be said in deflate itself: a stored block that holds the window, then empty blocks whose lengths add up
to the offset (`codec/splice.rs`). Reopening is 22 to 45% quicker. Why that is less than the gain on whole files, we
did not find out.

The catch is that a block's range stops in mid-stream, and libdeflate does not promise what its output holds after an
error. Every block has a CRC-32 in any case, so that decides, and our own decoder takes over when it fails, as it does for a
block that spans gzip members. A unit test notices if an upgrade loses the quick way.

## Inflating while indexing

Indexing must stream and must learn where deflate blocks start. Of the libraries only zlib does both, and with its
checksum and copies it came to a sixth of indexing. The thinned windows needed a Huffman reader of our own already, so we
added the loop that libdeflate uses, in safe Rust: one table entry holds a symbol's value and both its lengths, the next
symbol is looked up before a match is copied, and matches are copied 32 bytes at a time.

| The whole pass, ns a byte, [interleaved](../experiments/indexing-pass) | CloudTrail | Sysmon | Okta | Zeek | Web | Firewall | Flow | Syslog |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| zlib-rs | 2.46 | 3.30 | 2.23 | 4.25 | 4.16 | 4.99 | 4.57 | 6.01 |
| **Ours** | 2.24 | 2.94 | 2.03 | 3.69 | 3.78 | 4.55 | 4.33 | 5.53 |

Each member's CRC-32 is checked as before. A test flips 10,000 bits in random files, and holds it to accept and refuse
exactly what zlib does. ISA-L was not tried.

## Two inflaters, not three

zlib-rs was left only for blocks that span gzip members, behind 80 lines of unsafe wrapper. Our own decoder does that
now. We tried to let it replace libdeflate too.

| Reopening blocks, MB/s, side by side on a busy machine | CloudTrail | Sysmon | Okta | Zeek | Flow | Firewall | Web | Syslog |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| **libdeflate** | 2,213 | 2,449 | 3,746 | 1,954 | 2,285 | 1,985 | 2,538 | 1,396 |
| Ours, with no call in its loop | 1,945 | 2,041 | 3,370 | 1,722 | 1,754 | 1,622 | 2,207 | 1,157 |
| Ours, with [two symbols a look-up](../experiments/inflate) | 2,036 | 2,165 | 3,331 | 1,764 | 2,097 | 1,819 | 2,363 | 1,285 |

Calls for rare symbols had made the compiler keep the bit buffer on the stack; moving them out gave 4 to 10%, and stays. Two
symbols a look-up closed half of the rest, but building that table for each deflate block made indexing 1.5% slower. Inflating
is most of a scan, so libdeflate stays for reading blocks, and ours for indexing, which libdeflate cannot do.
[Four lanes](line-bytes.md#the-decoder) later overtook it, and it went.
