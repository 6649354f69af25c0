# Reading in place, or keeping a copy

## The problem

A search needs one block of a compressed file. It can read the file in place, or the index can hold a zstd copy of
each block. The whole index may take 3% of the uncompressed bytes. We expected a copy to pay for tiny files and for
zstd, which can only be entered at the start of a frame.

## Measured

`experiments/copies`: generated Sysmon, Zeek and web logs, cut into files of 8 KiB, 8 MiB and 200 MiB, compressed
with `gzip -6` and `zstd -3` (one frame). Copies use zstd level 1. One core of an AMD EPYC that other work kept
busy; each file or block counts with its best of five times. Inputs were in memory, so **no figure includes the
store's latency**. Speeds are MB/s of uncompressed logs. "Indexing" is decompressing, framing and making sidecars;
"scan" is getting the records back; neither includes parsing or matching.

| Files | Way | Extra storage | Indexing | One block | Scan |
|---|---|---|---|---|---|
| tiny, gzip | **in place** | 0 | 409 | 1.9 KB, 0.009 ms | 918 |
| | copy | 25.5% | 194 | 2.0 KB, 0.006 ms | 1,231 |
| tiny, zstd | **in place** | 0 | 394 | 2.0 KB, 0.009 ms | 847 |
| | copy | 25.5% | 108 | 2.0 KB, 0.008 ms | 1,035 |
| ordinary, gzip | **in place** | 0.23% | 972 | 124 KB, 0.47 ms | 1,938 |
| | copy | 13.1% | 493 | 135 KB, 0.42 ms | 2,433 |
| ordinary, zstd | **in place, the frame as one block** | 0 | 1,630 | 947 KB, 3.6 ms | 2,073 |
| | in place for 2 MiB, then a copy | 9.8% | 683 | 157 KB, 0.51 ms | 2,024 |
| | copy | 13.1% | 597 | 135 KB, 0.42 ms | 2,449 |
| huge, gzip | **in place** | 0.26% | 1,037 | 126 KB, 0.47 ms | 2,012 |
| | copy | 12.9% | 498 | 136 KB, 0.42 ms | 2,523 |
| huge, zstd | **in place for 2 MiB, then a copy** | 12.8% | 597 | 137 KB, 0.43 ms | 2,468 |
| | copy | 12.9% | 586 | 136 KB, 0.42 ms | 2,513 |

Huge zstd files in place were not built. Extrapolated from the files' sizes (26 MB each) and `zstd -t` (115 ms
each): a hit would fetch 13 MB and decode for about 60 ms on average, growing with the file.

## Chosen

The bold rows.

- **Gzip is never copied for its size.** A copy takes fifty times the space of the seek points and halves the speed of
  this stage, to save 0.05 ms a block, where a request takes tens of milliseconds.
- **Tiny files are not copied.** They compress badly, so the copy is a quarter of the logs, and a hit is one request
  either way. A copy would let a scan fetch many files in one request. We did not measure that gain; a source that is
  often scanned can have it with `copy: always`.
- **A zstd frame of up to 16 MiB is one block.** A hit then fetches up to 2 MB and decodes for up to 8 ms (scaled from
  the 8 MiB row), about what the request's latency costs anyway. The target's average file is 15 MB.
- **Larger frames are copied**, because the cost of a hit would otherwise have no bound. Such a source is over the 3%.

## Wrong guess

The first version kept 1 MiB blocks for zstd, and copied every block more than 2 MiB into its frame. That seemed to
copy only large files. It copied three quarters of an ordinary one. Allowing a longer skip would have made a scan
quadratic, as each block decodes all those before it. Letting the block grow has neither fault.
