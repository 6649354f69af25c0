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

Bounds alone cannot prune `EventID=1102`, since nearly every block spans it. At first a field with at most 32
values in a block stored them all. A port field that also holds ephemeral ports never qualified, so integers under
16,384 are now judged apart, up to 128 of them.

| Blocks offered | 32 values | Small integers apart |
|---|---|---|
| `id.resp_p=4444`, of 143 of real Zeek | 2 | 0 |
| `id.orig_p=4444` | 70 | 12 |
| `EventID=1102`, of 25 of real Windows logs | 2 | 2 |
| Size of the table, 16 GB | 0.001% | 0.016% |

The larger table is lumpy, and a lookup read 400 KB of it until we gave it 32 pieces. It now reads 18 KB.

## Short terms

A profile of the real logs showed keys, not postings, to be the cost. A gram has 19 bits of information but was
hashed to 40, so in a small segment each paid some 20 bits for its key. Grams, first characters and coarse hex
tokens now share a table of 22-bit keys, where a key costs a few bits. Grams of ASCII letters keep exact keys, so
substrings prune as before. The gain fades as a segment grows, since each key is paid for once.

## The whole index

The last column also pays for the tables of networks (`index-at-size.md`).

| Logs | All terms hashed to 40 bits | Today |
|---|---|---|
| Generated, 16 GB, fresh in segments of 165 MB | 3.57% | 3.19% |
| The same, merged | 2.61% | 2.75%: terms 1.09, short terms 0.73, addresses 0.53, networks 0.13, blocks and windows 0.24 |
| Generated, 1 GB, merged | 3.10% | 2.94% |
| Generated, 100,000 files of 1.5 KB, merged | 18.3% | 16.5% |
| Real Windows, 27 MB | 0.60% | 0.47% |
| Real Zeek JSON, 62 MB | 3.40% | 2.35% |
| Real Zeek TSV, 26 MB | 7.50% | 4.95% |
| Real CloudTrail, 4 MB in 55 files | 7.82% | 4.79% |
| Real host logs, 1 MB in 39 files | 7.40% | 5.25% |

Zeek TSV has a random ID in most of its short lines, and the short terms, mostly its grams, are 2.9%. Sampling them
would make every substring under seven letters read all of Zeek (`substrings.md`), so the miss stands.

Every file is at least one block, so tiny files repeat their common terms, and merging cannot help. Blocks that
span files would; we did not build them.

## Terms are not tied to fields

We feared that Sigma backtests, which test fields, would read far too much. With all 3,364 rules on 2 GB of generated
logs (2,138 blocks), 90% were offered 2 blocks or fewer, and the median probe made 6 requests. 207 were offered
over 100, mostly all of Sysmon, and 18 of those scan. Judging by the titles and plans of 25, most look for punctuation, for fragments of a few
letters, or for words that are in every block, which a field's name would seldom help. On the 25 blocks of real Windows
attacks, 81% of rules were offered none, and the mean was 1.5 blocks where 0.02 held a match. A second copy of each
term with its field would not fit in 3%, so we did not build it.

## Testing

The seeded test holds the index to the matcher. Of five faults planted in the rules, it first caught three. It
missed a wrong domain bit and a wrongly rounded bound, because its random text seldom made look-alike names or
fields with over 32 values. It now makes both, and catches all five.

A later review of assertions that had been changed after failing found one gap. A near miss for `*\Temp\evil*` had
been edited until it was no longer near, so nothing showed that the term for a slash prunes. It has its own test now.
