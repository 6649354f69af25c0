# Scanning at the speed of decompression

## The problem

A scan should reach 800 MB/s a core, decompression included. Opening blocks alone runs at about 2,100 MB/s, so
matching needs 1,300 MB/s or more. The first matcher, run on every record, did 900 MB/s on a substring, 570 in all.

All figures are for one thread of a Zen 5 machine that was busy with other work, so they differ by a quarter
from run to run; compare them within a table. The logs are 1 GB of the generator's eight sources.

## A prefilter over the block

Each expression gives the literals and networks that a match requires, regular expressions included. The
prefilter looks for them in the raw block and only those records are parsed. It stays exact because:

- a literal is cut at `"`, `\`, `/` and control characters, which JSON may escape;
- a record with `\u` or a like escape is always a candidate;
- word edges are checked only in blocks with no escapes, since `\nword` puts a letter before the word;
- addresses are found and compared as numbers, and looked for again after each `\n` or `\t`.

CPU time, by `cargo run --release -p spoor-query --example scan`:

| Query | MB/s in all | Matching alone | Matching with no prefilter |
|---|---|---|---|
| `*mimikatz*` | 1,189 | 4,024 | 1,824 |
| five substrings joined by OR | 1,331 | 4,111 | |
| `/[Ii]nvoke-\w+Shell/` | 1,168 | 4,173 | 1,937 |
| a Cyrillic word | 1,443 | 5,067 | |
| an absent address | 1,008 | 2,011 | 1,506 |
| `NOT *qzj*` | 1,048 | 2,172 | |
| `bytes>100000000` | 972 | 1,825 | |
| `\| count by eventName` | 883 | 1,548 | |
| `\| stats distinct(src_ip), sum(bytes) by action` | 736 | 1,171 | |
| `10.0.0.0/8`, which most lines match | 673 | 1,037 | |

The last two miss the target. One parses every record; the other finds most addresses twice.

The prefilter's lead shrank as we went, from 3.7 times on a substring to 2.2; the record parser improved too. The first matcher tried a term on each key and value of any record with
an escape. Trying it once on the record's whole text, and on the pieces only after a hit, helps the queries that
no prefilter can: negations and regular expressions with no literal.

At first the prefilter folded only ASCII, and a Cyrillic word had no literal left: 850 MB/s. It now folds the
block in place when the query needs it, and keeps any record with a letter whose length would change.

## Finding a literal in any case

304 MB of lines, best of five, by [experiments/text-search](../experiments/text-search):

| | MB/s |
|---|---|
| **Lower the block, then `memmem`** | 13,480 |
| Aho-Corasick, ignoring ASCII case | 5,171 |
| `regex` with `(?i-u)` | 16,795 |

We guessed that the copy would win, and it did not. It stays because one lowered copy serves every literal of a
conjunction and the other scripts, and the difference is about 2% of a scan.

## Finding addresses

The indexer runs this over every byte. Each 64 bytes become bit masks of digits, hex digits, dots and colons;
adding a marker to a mask carries it across a run, so "three dots with only digits between" is two additions.
Only those places are examined byte by byte.

| | Finds | First run, MB/s | Second run, MB/s |
|---|---|---|---|
| Regular expression | IPv4 | 635 | 522 |
| `memchr` to each dot | IPv4 | 1,828 | 1,685 |
| Masks, with carries between chunks | IPv4 and IPv6 | 2,169 | |
| **Masks, with overlapping chunks** | IPv4 and IPv6 | | 2,686 |

We expected masks to be several times quicker than stopping at dots. The profile of the first version showed
its seven chained additions, each with a carry to save, and not the vector work. Overlapping the chunks by 16
bytes removed the carries, and four colons turned out to be as good a sign as six. On blocks that are still in
the cache it runs at 4,282 MB/s, with an address in every 290 bytes.

Searching for an address's spelling first would be quicker for a hunt, but would miss `010.001.002.003` and
`::ffff:a01:203`.
