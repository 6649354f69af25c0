# Tokenising speed

The target is 5 ns per byte of logs for everything: inflating, parsing, terms, sorting and merges. Figures are from
`examples/measure.rs` on 1 GB of the generated corpus, on one thread of a machine that was busy with other work. The
same binary varied by a fifth from run to run, so we also compared profile samples with those of inflating.

| Step | Pass over the logs | Sort and encode |
|---|---|---|
| First version | 6.6–7.1 ns/B | 0.5–0.6 |
| Vector classification actually inlined | 5.5 | 0.6 |
| Token edges and classes from masks; a cache of tokens; terms filtered in batches | 4.9 | 0.6 |
| Two radix passes and a mend, in place of four; cheaper maps for numbers and addresses; mimalloc | 4.4 | 0.4 |
| Today, with more grams, on a quieter machine | 4.0 | 0.4 |

On 16 GB in the quietest run, the pass took 3.64 ns/B, building 0.36 and two rounds of merging 0.48 and 0.38: 206 MB/s
in all. Under heavier load the same work took 5.5 ns/B, or 182 MB/s. About half of the pass is inflating and parsing.
Files of 1.5 KB take 35 ns/B, or 50 µs each, since nothing repeats within a block.

## What worked

Text is cut into *chunks*: runs of letters, digits and the punctuation that joins names. A chunk's terms follow from
it alone, so one that the block has seen is skipped after one comparison of 32 bytes. The cache compares whole
chunks, not hashes: a collision in a hash would lose a term for good, and a log's author could arrange one. It
overwrites on a clash, and the sort removes the repeats that get through. An epoch byte stands in for clearing.

## Wrong guesses

- An iterator chain inside the AVX2 function was compiled without AVX2 and not inlined. It was a fifth of all time.
- The profile blamed the load from the chunk cache, and one run with a quarter of the slots looked much quicker. Run side
  by side, 1,024, 2,048 and 8,192 slots were within 7% of each other: the difference had been the machine's load.
- Making that loop read-only, to spare it waiting on its own stores, gained nothing that we could measure.

Tokenising is still a quarter of all time, about twice what inflating takes.
