# Which tokens to index

Sizes are per cent of the 16 GB generated corpus, merged into one segment. Each row changes one rule of a variant
whose terms took 1.60% (`experiments/index-rules`). Indicators are the corpus's own, 100 of each kind.

## The problem

A term seen once costs about 4 bytes, and a megabyte of logs has thousands of new tokens. Yet any word must be
found, so a token may be left out only if a query can tell from its own text that it would have been.

## Tokens that prune little

| Rule | Terms without it | What it gives up |
|---|---|---|
| Leave out numbers under 6 digits and hex under 5 | 1.94% | A bare `4688` scans. `EventID=4688` prunes by the table of numbers |
| Hex of up to 9 characters shares 2^20 terms | 1.87% | A UUID's first group alone finds some false blocks |
| A fraction of a second gives only a marker | 1.72% | A bare number of that length reads the blocks with the marker |

We wanted a UUID to be one term, but `3f2504e0` alone is a word too. Dropping the first group by context would
make every eight-digit query scan. The coarse term keeps it findable, and costs less as a segment grows.

## Domains made of common words

| Joined terms | Terms | Absent: lookups, blocks | 20 hits: blocks |
|---|---|---|---|
| None | 1.39% | 8.0, 14,916 | 14,874 |
| Pairs | 1.51% | 4.5, 2.2 | 22.3 |
| Pairs, and up to four tokens ending after a dot | 1.60% | 1.0, 0 | 20.0 |

Pairs prune well but only together, which takes a second round. The first version of the last row still offered
two blocks for the absent domains we tried: the corpus plants `not-evil.com` and `evil.com.au` beside each. A
chain's lowest bit now says whether it stands as `domain()` demands. Both values lie in one frame, so a plain word
asks for either at no extra cost.

## Numbers

Bounds alone cannot prune `EventID=1102`, since nearly every block spans it. A field with at most 32 values in a
block stores them all. The whole table is 0.001% of the corpus, and 1.1% with files of 1.5 KB.

## The whole index

| Logs | Fresh | Merged |
|---|---|---|
| Generated, 16 GB, in segments of 165 MB | 3.57% | 2.61%: terms 1.84, IPv4 0.34, IPv6 0.17, blocks and windows 0.24 |
| Generated, 100,000 files of 1.5 KB | 19.0% | 18.3% |
| Real CloudTrail, Zeek, Windows, web and host logs, 123 MB in one segment | 2.96% | |
| Of those: Windows, 27 MB | 0.60% | |
| Zeek JSON, 62 MB | 3.40% | |
| Zeek TSV, 26 MB | 7.50% | |
| CloudTrail, 4 MB in 55 files | 7.82% | |

Every file is at least one block, so tiny files repeat their common terms, and merging cannot help. Blocks that
span files would; we did not build them.

## Testing

The seeded test holds the index to the matcher. Of five faults planted in the rules, it first caught three. It
missed a wrong domain bit and a wrongly rounded bound, because its random text seldom made look-alike names or
fields with over 32 values. It now makes both, and catches all five.
