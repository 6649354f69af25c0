# What a hunted line costs once its bytes have arrived

**Nothing here is built.** Speed work waits until the known losses are fixed. This entry holds the profile, the floors and a ranked design. † is calculated, not measured.

## The problem

The aim is under half of 7c251b2's CPU for a line of an address, and under a third for a domain.

The profile is of 36b2d596, built with `--profile tune`, over an index of 32 GB that 7966a361 made: `perf record -e cpu-clock` around
`spoor-lab peak --idle --kinds KIND --hunts 10000:5`. It is one run of each kind on a busy machine (load 48 for domains and 180 for addresses, on 32 cores), so trust
only the larger gaps. The samples include the nodes' start and idle time. The lab, which leaves those out, counted 689 and 1,527 µs.

| µs a line | Address | Domain | Floor† |
|---|--:|--:|--:|
| Inflating | 182 | 520 | 60 |
| The walk that restores the window | 37 | 30 | 5 |
| `find_hidden`'s vector loop, which looks for escapes | 27 | 159 | 13, with the next two |
| `Shape::find`, which looks for the indicator | 12 | 34 | |
| Finding where records end | 11 | 62 | |
| Checksum | 6 | 29 | 6 |
| **Decoding and matching** | **275** | **834** | **84** |
| zstd, for rows and sidecars | 15 | 14 | |
| The allocator and libc | 102 | 152 | |
| Kernel | 131 | 243 | |
| The rest, with HTTP, TLS and the runtime | 284 | 417 | |
| All | 807 | 1,660 | |

The floor is one section of 128 KiB, inflated at 2.2 GB/s and searched at an assumed 10 GB/s.

- **Decoding and matching are a third of an address's line and half of a domain's.** Neither aim can be met here alone, even at no cost.
- **Looking for escapes costs two to five times as much as looking for the indicator.**
- **A domain reads 164 KB of gzip a block, and an address 48 KB** (the `measure` example on 1 GB, ten hunts of 20 lines each). An eighth of a block is 20 KB†,
  so over half of what an address fetches is the way from the entry to its section.

## Design, best first

| | Change | Saves†, µs: address; domain | Cost |
|--:|---|--:|---|
| 1 | Sections for words, chains and MACs | 0; 560, and 70% of its log bytes | 3 or 4 bits for each rare term of a block |
| 2 | A cheaper first test in `find_hidden` | Up to 15; 125, or 15 after change 1 | A second set of patterns to keep right |
| 3 | Inflate while restoring the window | Up to 30 each | Our own decoder is 10 to 23% slower than libdeflate |
| 4 | More entries in a block | Up to 120 each, after change 1 | About 0.15% of the logs for each further entry |
| 5 | Find the ends only of records that the prefilter marks | Under 11 each, after change 1 | Line ends must still be counted, for record numbers |

Changes 1 to 3 would leave about 230 µs† for either kind. Change 4 is the only one that nears the floor for inflating, but the index is already at its limit of 4%.
The reader already stops at the end of the last section wanted. Stopping at the line would leave that section's checksum unchecked.

### Sections for every name

It needs no new format. Any posting of the Terms table may carry sections, one without them stands for its whole block, and merges mix the two.
Old segments would be read as before.

The difficulty is in indexing. The tokeniser sees a chunk of text only the first time that a block has it ([sections](sections.md)). There are two ways to learn where else it stands:

- **Forget every chunk at the end of a section.** That is a few lines, but each common chunk is then tokenised and sorted up to eight times.
- **Tokenise late.** Keep a byte of sections beside each slot of `SeenShort` and `SeenLong`, and set a bit on every hit. Tokenise a chunk when it is evicted or the block ends,
  in batches that share a first and a last section. Push each term for those two sections, which `invert_terms_and_identifiers` already joins. A chunk that spans more than five goes to the whole block.

We would build the second, and time it beside the first. It adds one store for each chunk looked up, tokenises identifiers once in place of once a section, and removes
`forget_identifiers` and `may_hold_identifier`. MACs with colons and the values of fields bypass the caches, and would take the current section. Bridges and samples serve only
substrings, and would stay with whole blocks.

The index's size is the open question. On that 1 GB, merged into one segment, Terms is 2.98% of the logs and the whole index 5.63%. If sections for all terms cost too much,
give them only to the chains that stand alone, which are what `domain()` looks up. No real logs were measured.

### The search for escapes

`Patterns::each_place` makes eight table look-ups for every 64 bytes, and stops wherever three bytes could start an escape of any encoding. For a domain it reads a megabyte
at about 6 GB/s†, where `Shape::find` reads it at 27†. We did not find out whether the look-ups or the false starts cost more. Count the starts for each pattern before changing either.

### The window

`window::scatter` decodes the symbols of the first 32 KiB only to learn where the stored bytes belong, and libdeflate then decodes them again. The bytes are stored in the order
of their first use, so one decoder could place each when a match first asks for it. libdeflate can take over only where a deflate block starts, and
[our own decoder](gzip-seek-points.md#two-inflaters-not-three) would run until there, which may cost most of the gain.
