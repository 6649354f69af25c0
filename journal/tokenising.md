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

## Steps without branches

After 0.1.0 tokenising was still 21% of a whole node's time. We took it for mispredicted branches: a token went through
a dozen tests that follow no pattern. So new chunks are now copied together, and each step runs over all of them: token
edges and classes from bit masks, a table that says what each shape of token gives, hashes, chains, grams. Lists are
filled by writing every item and moving on only for those that count.

One process gave each block to the old and the new tokeniser in turn, on up to 40 MB each of the eight generated
sources and five sets of real logs. Every block gave the same set of terms, and a test holds a digest of 0.1.0's.

| Time against 0.1.0's, summed over the 13 | AVX-512 | AVX2, on the same processor |
|---|--:|--:|
| The steps alone | 0.81 | |
| 16-bit positions and no bounds checks; a read-only lookup loop | 0.80 | |
| Ports, IPv4 addresses and parts of times dropped from the masks, before any lookup | 0.72 | 0.87 |
| The same, reporting identifiers in each of eight sections | 0.74 | |
| Classifying in three loops; no sections | 0.68 | 0.79 |

In the last row real Zeek TSV took 0.60, real Zeek JSON 0.68, real Windows events 0.72 and real CloudTrail 0.73. We had
expected half. A megabyte has 59,000 to 126,000 chunks but only 3,000 to 28,000 tokens in distinct ones, so finding that a
chunk is old costs about as much as all that we had rewritten.

## Instructions, not waiting

With every processor busy, each core runs two threads ([scaling](indexing-speed.md#scaling)), and one fills the other's waits.
Valgrind counted 50 instructions a byte for the pass and the build with AVX2, and they took about 4 ns: over three a
cycle. That explains why hiding latency kept gaining nothing. These are whole passes over 1.5 GB,
[interleaved by file](../experiments/indexing-pass); the same build against itself differed by 0.5%.

| Change | Time | Instructions a byte | |
|---|--:|--:|---|
| Prefetching the chunk cache | 0.999 | | |
| A cache and a batch of half the size | 0.998 | | |
| Skipping numbers that change nothing, before converting them | 1.013 | +0.1 | |
| Finding addresses 16 KB at a time, listed before they are read | 1.003 | +0.3 | |
| BMI2, LZCNT and POPCNT in all code | 1.006 | | |
| Fat LTO with one code unit | 0.990 | | not worth the build time |
| Routing by one pass over a record's fields; bit positions from a table; masks that LLVM had taken apart byte by byte | 0.970 | -1.7 | kept |
| Hashing 16 bytes of a chunk, and asking only long ones for identifiers (a smaller sample, with real logs) | 0.978 | | kept |
| [Our own inflater](gzip-seek-points.md#inflating-while-indexing) | 0.901 | | kept |

Reading numbers and octets with no branch on their length was kept too, but it left their share of the profile about
where it was, at 5% each.

We did not build skipping by longer repeats. Spans between commas are a third as many as chunks in CloudTrail and Okta,
but 13 to 31% of them are new in the generated JSON and would be looked up twice; in CSV they are as many as chunks, and in web logs
and syslog most bytes are in new ones. Deflate's matches point into the raw text, while the index reads it with escapes decoded.

Recognising log sources still takes 3.5% when no rule is saved. Looking at one record in 16 would save most of that, but
a rule for a rare kind of event would then be shown as unfed.
