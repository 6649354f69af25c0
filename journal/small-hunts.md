# The fixed cost of a small hunt

## The problem

A first hunt with 20 hits took 55 ms of CPU, and the target was 27. The hunt after it took 33, so 22 ms went on starting
three workers. The rest was mostly inflating, which [sections](sections.md) dealt with.

Then the stand-in store learnt HTTPS, and the same hunt took **190 ms of waiting and 177 ms of CPU**. Every earlier figure had
been over plain HTTP, which no user of S3 has.

All figures are for 16 GB, 30 ms a request and a Zen 5 machine with a load of 30 to 50, unless another is named.
Variants were interleaved. Medians are of nine new nodes each.

## Who does a small slice

| Before sections | First hunt: ms, CPU ms | Over HTTPS | Next hunt, CPU ms | Under traffic, CPU ms: a repeat; a new hunt |
|---|---|---|---|---|
| Worker processes, as in 0.1.0 | 115, 55 | 190, 177 | 33 | 0.64–0.66; 8.5–9.2 |
| In the node, on one runtime whose threads share work | 130, 111 | 162, 183 | 47 | 0.69–0.73; 8.2–8.4 |
| In the node, a runtime for each thread, and quicker TLS | 114, 52 | 135, 81 | 33 | 0.54–0.61; 7.7–8.8 |
| **The same without huge pages** | 112, 42 | | 34 | |

A node does a hunt's slice itself if it has up to 64 probes or 24 MiB of blocks. Scans, larger slices, blocks with a giant
record, and blocks suspected of causing a crash still get a process. A panic in the node is caught and handled as a worker's
crash. An abort would take the node with it; the indexer already runs the same parsers there.

**We expected the second row to win outright, and it was the worst.** A slice moved between 32 threads, and each thread that
it met touched a new huge page. With a runtime for each thread, and ties going to the first, a quiet node uses the same two or three.

**Huge pages cut both ways.** After sections, the first hunt on the Zen 5 machine took 130 ms and 51 ms of CPU with them, and 107 ms
and 22 to 24 ms with allocators that use none. On an idle Zen 3 machine whose host keeps its memory backed, three runs each gave 106 to 112 ms with them and
109 to 113 without. Indexing (93 to 109 MB/s against 98 to 107) and scans did not differ, and peak memory fell from 2.5 to 2.1 GB. We chose the better worst case, and [later gave them back to nodes](runs-of-records.md#the-tables-do-not-fit-the-tlb).

## What TLS cost

Over half of a new process's time was AWS-LC gathering randomness from the processor's jitter, about 27 ms, in code that must be
compiled without optimisation. A build variable leaves it to the kernel's. Changing to `ring` would have worked for every way of building, but gives up the
post-quantum key exchange. Each client, one for each bucket, also read the system's certificates again; a process now reads them once.

## Requests

With sections, store requests were about half of the CPU time under traffic. A hit needs three: its page of the block table,
its window and its log bytes.

**Kept: a 128 MiB cache of small index reads.** Requests for a first-time hunt under traffic fell from 20 to 12. It holds the block tables of
about 2 TB of logs (calculated), so it does nothing for a year at 11 PB, nor for a node's first hunt.

**Built and not kept: a leaner client** ([experiments/store-client](../experiments/store-client/README.md)).

| One 4 KB read, 128 at once, three runs | CPU, µs |
|---|--:|
| `object_store` on `reqwest`, as Spoor has it | 53 |
| `object_store` on hyper's pool | 43–46 |
| Bare hyper connections with the library's signer | 34–36 |
| The same, unsigned | 20 |

| CPU ms a hunt under traffic, three runs | The library | Our own signer, and hyper's pool |
|---|---|---|
| All repeats | 0.70, 0.68, 0.65 | 0.55, 0.51, 0.47 |
| A quarter new | 1.92, 1.73, 1.54 | 1.33, 1.40, 1.29 |

That is a fifth, for a second S3 client on the path of every answer, with the library kept beside it for proxies and S3 Express, and
no way for us to try it against AWS. At list prices a GET costs several hundred times the 53 µs that it takes, so the gain is worth nothing in money.

**Not built: trusting a log file that was seen a moment ago.** A repeat asks each file with a hit for one byte, and that is most of
its cost. The benchmark has 2,000 files, so a second's trust would remove nearly all of those requests. Among 730 million files it would remove none.

## What made no difference

- **Another allocator.** mimalloc was 12% of the profile, nearly all one cache miss. Three runs of mixed traffic gave 1.45 to 1.55 ms a hunt, against 1.35 to 1.56 with jemalloc and 1.50 to 1.86 with glibc's.
- **Cutting 20 hits into more slices** had no gain that one run of five could show through the machine's noise, and was dropped.
