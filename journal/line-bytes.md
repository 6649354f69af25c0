# Fewer bytes and a quicker decoder for a hunted line

These figures are of 74140635, where it was first built. [Its port](#the-port) was measured apart.

**Problem.** An address's line took 514 µs: 180 to inflate, 37 to restore the window, about 60 to check and match, and about 235 in a flat profile of HTTP, TLS, kernel and allocator.
It fetched 42 KB of gzip, and on twelve machines a large hunt waits for the link. The aims were half of 7c251b2's CPU for an address and a third for a domain, for at most a twentieth more index.
**The address's aim is missed. The domain's is only just met.** † is calculated.

`spoor-lab peak --idle --hunts 10000:3` on 32 GB, every answer checked, alternating, at a load of 15 to 23 on 32 cores. 7c251b2 is a release build, and the new one has no link-time optimisation.
The gap includes [sections for names](line-cpu.md) and the lean client of the store.

| | CPU µs a line | MB | Requests a line |
|---|--:|--:|--:|
| Address: 7c251b2 | 498, 557, 567 | 523 | 1.45 |
| **Now** | 366, 365, 380 | 419 | 1.50 |
| Domain: 7c251b2 | 1,059, 1,052, 1,081 | 1,306 | 1.31 |
| **Now** | 351, 334, 348 | 425 | 1.49 |

Lines share rows in so small a corpus. A hunt of 1,000 lines took 2.85 requests a line, which is 2.32† without its further probes.

## The decoder

The first 700 KB of files of 19 kinds (generated, the same through GNU gzip, and real), best of seven rounds, side by side at a load of 70 to 85.

| | Time against libdeflate |
|---|--:|
| Our earlier decoder, which indexing used | 1.21 to 1.26 |
| One reader that takes two or four literals without a branch | 1.20, 1.23 |
| Four lanes that start at guessed bits and join, one lane after another | 0.86 to 0.94 |
| **The same, with each look-up made for all lanes before the next** | 0.84 to 0.86 |

We had expected 0.4. A step takes some 60 instructions, and on a shared core that is the limit. On real logs that compress very well the lanes only tie with libdeflate.
So libdeflate is gone, and the window is restored as matches come to need it, in the same pass. On an unchanged index, inflating and the window fell from about 218 to about 178 µs a line
(one profile each; the whole line only from 514 to 502, which is within the noise). A debug build inflates half as fast as it did through libdeflate.

The `reading` example used to open one section five times in a row, which lets the processor learn its branches. It now opens all in turn.

## What a byte of index buys

From the `reading` example on 158 MB of generated logs and 94 MB of real ones. A hit is log bytes and sidecar.

| Sections | Entries in a block, about | Sidecars, % of the logs: generated; real | A hit, KB |
|--:|---|--:|--:|
| 8 | 2.5 | 0.313; 0.169 | 45.6; 32.0 |
| 16 | 2.5 | The same | 41.4; 29.4 |
| 32 | 2.5 | The same | 39.1; 28.0 |
| 32 | 3.3 | 0.427; 0.222 | 30.2; 21.8 |
| 32 | 4.4 | 0.551; 0.282 | 26.3; 18.2 |
| 32 | 3.5, with ends known to 8 KB and not 16 | 0.444; 0.228 | 28.9; 20.9 |
| 32 | The same, at any symbol and not only between deflate blocks | 0.464; 0.243 | 28.4; 20.5 |

Each doubling of the sections costs about 0.1% of the logs, nearly as much as an entry, and saves under half as many bytes. 32 sections with 3.5 entries made the index 6.8% larger.
**We chose 16 sections and 3.5 entries.** Without the summaries, `measure` gives 5.01 to 5.24% on 673 MB of generated logs, and 2.69 to 2.80% on the real ones.

We had expected entries at any symbol to save a seventh, by lying evenly. Each must store its block's header, which cancels the gain. The patches of both losers are in `experiments/line-bytes` of 74140635, and apply to no commit that was kept.

A key in several sections was named by one to four eighths ([now five](segment-format-4.md)), so a common chunk misses the tokeniser's cache no more often than before. With 32 sections, 3.5 entries and the new decoder,
indexing took the same CPU as before: within 1% on generated logs and 3% on real ones, in three runs side by side on one core. The chosen setting was not timed apart.

Two hits in one file now share a request only if under 16 KB lie between them, not 64. That was not measured by itself: about 4 KB† less and 0.1† more requests for a line of this corpus.

## What is left

- A row's window is 11 to 12 KB, of which a hit needs its row and one window.
- The flat 235 µs. No caller of the allocator has over 1.2.

## The port

The figures above did not hold on a Zen 4. There the lanes took 1.7 times libdeflate's time, and a section cost more than before the port. No test could have shown it.
`perf annotate` put three fifths of the lanes' loop on one load for each lane: a step read its start back from the column that the step before had written.
The value was in a register all along. Thread time in µs, in one release build with both readers, three rounds in turn, at a load of 28 to 40 on 32 cores:

| | A section: generated | Real | A whole block: generated | Real |
|---|--:|--:|--:|--:|
| libdeflate, old blocks | 239, 204, 207 | 200, 171, 196 | 534, 545, 558 | 485, 515, 424 |
| The lanes of 74140635, old blocks (an earlier run, beside 234 to 239 for libdeflate's first column) | 360, 364, 353 | 329, 325, 325 | 1,033, 1,021, 1,006 | 848, 818, 848 |
| With the start in a register, old blocks | 202, 183, 239 | 208, 204, 183 | 510, 510, 534 | 485, 576, 394 |
| **And with three or four entries a block** | 163, 149, 156 | 166, 166, 133 | | |

So on this processor the lanes only tie with libdeflate, and the gain is that of the entries: a section of eight fetches 29 KB in place of 39, and 23 in place of 30 on real logs.
Sidecars grow from 0.34 to 0.47% of the logs, and from 0.16 to 0.22%. *Generated* is 300 MB of seed 918273, and *real* the gzip files among the public samples.

Without link-time optimisation, an array's `map` and `copy_from_slice` stayed calls in the inner loops, which took nearly twice as long again. Both are gone.

The lanes stop a few bytes from where one reader would, and those places are stored as the ends of sections. So indexing uses one reader while format 5 is in force, and keeps 0.4.0's bytes.
