# Where the index's bytes are

## The problem

The index of generated logs was nearly 8% of their size, against a target of 4.8% without routers. No promise was to be weakened for it, and no hunt was to read more.

## By part

Each column is one day of `spoor-lab generate --seed 64 --size-spread 0.3`, in files of 15 MB, merged into one segment by the `measure` example. Prints are 9.2 bytes for each record.

| Per cent of the logs | 1 GB | 4 GB | 16 GB |
|---|--:|--:|--:|
| Terms | 2.99 | 2.73 | 2.46 |
| Block table, with gzip's windows | 0.49 | 0.52 | 0.59 |
| Addresses | 0.75 | 0.64 | 0.52 |
| Short terms | 0.60 | 0.54 | 0.51 |
| Short IDs | 0.31 | 0.32 | 0.33 |
| Networks and numbers | 0.15 | 0.14 | 0.13 |
| **All that a search reads**, with framing | **5.32** | **4.93** | **4.56** |
| Prints | 2.8 | 2.7 | 2.6 |

A finished segment holds 3 TB. We take 4.1% for it: the 3.5% that was extrapolated for format 3, and the 0.6 that [format 4](segment-format-4.md) adds. A scaled-down year is no guide, since its segments are
of 4 MB: that of 8 GB took 11.6%, with routers.

So all but prints meet the target, and **with prints it is missed: 7.2% measured, and 6.8% extrapolated.**

## Prints

| Option | Of the logs | A month at 30 TB a day, calculated | Verdict |
|---|--:|--:|---|
| **Times compressed with zstd** | −0.16% | −$380, or −$70 if cold | Built |
| **Objects of their own, in the coldest class** | 0 | −$5,600 beside segments in Standard, −$2,500 beside Standard-IA, −$110 beside Glacier | Built |
| Merges that leave those objects alone | 0 | About −$20 of requests | A final segment would name an object for each of 100,000 fresh ones, most too small for a cold class. Dropped and erased lines would keep their hashes |
| Hashes of 56 bits in files of up to 50,000 lines | −0.3% | −$130 if cold | That is the risk which a million lines run today. But a block is printed before its file's length is known, and every comparison would need two widths |
| Hashes of 44 to 51 bits, told apart by time | −0.5 to −0.7% | −$220 to −$320 | A line's time changes with the reading and the settings, so a new version would have to be read once more as the old one was |
| None for a version under Object Lock | −2.7% | −$1,200 if cold | The lock keeps the bytes, but not the right to read them, their key or their class, and a retention can be lengthened past it. A match would then alert twice, or not until someone acts |
| An archive class | 0 | −$890 more | An overwritten file's alerts would wait for hours |

We had expected much of shorter hashes. But to find one of N lines, and be wrong once in 2^k tries, takes k + log N bits a line however they are spent. At today's risk for a file of 15 MB that is the 64 bits.
Even one error in 2^32, which is 65,000 times as many, would leave prints at 1.8% or more, and the index at 5.9%.

| Bytes a record for its time | Generated, 15 MB in 5 minutes | Generated, 400 MB a day | 30,000 real records |
|---|--:|--:|--:|
| Varints, as before | 1.70 | 1.34 | 1.16 |
| **Those, with zstd** | **1.19** | **0.67** | **0.72** |
| The best Rice code for each block | 1.84 | 1.25 | 32 |
| The best exponential Golomb code | 1.13 | 0.71 | 0.71 |

Rice codes lost to a few long steps. Golomb's are no better than the library.

A frame names its prints' object itself, so neither the layout nor a merge's messages changed: the objects of prints are those that hold no part. Only a merge sets them apart, and only if they fill a sixteenth of a part,
so a fresh segment is still one upload.

On 3 GB, one node, one run each, with 210 hunts whose answers were right:

| | Before | After |
|---|--:|--:|
| Index | 7.89% | 7.73% |
| Requests and KB of the index: an absent hunt | 2.6, 24 | 2.7, 23 |
| One of 20 lines | 37.1, 327 | 37.0, 324 |
| CPU seconds to index and merge, on a busy machine | 48 | 46 |

With only its prints in Glacier, a file of 52,120 lines was then overwritten without ten of them. That read 544 KB from there, and left a gap of just those lines' 0.1 s.

## The other parts

We changed none. An earlier count of every entry's bits found their codes within 4% of the bound for their precision, so only storing less can help, and each way makes some hunt read more.

| Storing less | Saves, on generated logs | Costs |
|---|--:|---|
| Blocks of 2 MiB | 0.33 | A hit is half as dear again |
| No short IDs for UUIDs | Up to 0.33 | Hunts for a bare 8 digits |
| No grams for long tokens with a digit | 0.30, and 1.36 on real logs | Substring hunts read those blocks |
| No times for addresses | 0.25 | Sweeps read more |

With [cold storage](cold-storage.md), each tenth of a per cent is worth $48 a month.
