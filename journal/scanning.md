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
- a record is a candidate if an escape such as `\u003c` could hide a character that is sought;
- a letter before a word rules it out only if no backslash is near, since `\nword` puts one there;
- addresses are found and compared as numbers, and looked for again after each `\n` or `\t`.

The first version, in CPU time, by `cargo run --release -p spoor-query --example scan`:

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

We guessed that the copy would win, and it did not. It now serves only other scripts and more than five alternatives.

## Shapes

Three things defeated that prefilter. A regular expression such as `AKIA[0-9A-Z]{16}` or `\d{3}-\d{4}` has little or no
literal, so it ran on most records. Any `\u` made a record a candidate, and Windows writes `\u00ae` in most process events.
And a hunt for one address read every address in the block.

One search now serves all three. A *shape* is a run of bytes that each lie in a range. Its three rarest are tested at 64
places at once, on the raw bytes, and the rest only where those pass. A literal is a shape; so is a run of a regular
expression's classes, and the start of an IPv4 address. A class such as `\d` also has members of several bytes, which would
shift the rest, so a record that holds one is a candidate.

## Records without the fields

An aggregate over many sources parses mostly records that lack its fields. A JSON record can have `a.b` only if its bytes
hold `b"` after a quote or a dot, which is one more shape. Text formats give names that the line does not spell, so their
lines are always parsed.

## What they gained

Matching alone, old and new, in ns a byte, by [experiments/old-and-new](../experiments/old-and-new) on a busy Zen 5.
Opening a block adds about 0.5. The new figures include the [quicker parser](parsing.md#two-passes).

| | Real Windows | Real Zeek JSON | Real Apache | Generated firewall CSV |
|---|---|---|---|---|
| `/(?i)k[a-z]z[a-z]e[a-z]ta[a-z]r[a-z]x/` | 0.61, 0.07 | 0.36, 0.08 | 1.12, 0.11 | 0.76, 0.07 |
| `*mimikatz*` | 0.13, 0.06 | 0.14, 0.06 | 0.12, 0.05 | 0.12, 0.05 |
| `10.1.2.3` | 0.45, 0.09 | 0.42, 0.15 | 0.41, 0.10 | 0.85, 0.20 |
| `10.0.0.0/8 \| count` | 0.44, 0.12 | 0.52, 0.24 | 0.41, 0.12 | 2.53, 0.67 |
| `count by action`, which only the firewall has | 0.53, 0.08 | 0.70, 0.11 | 1.57, 0.94 | 1.23, 0.75 |
| `count by` five fields, of which each JSON log has one | 0.54, 0.42 | 0.98, 0.66 | 2.28, 1.55 | 1.45, 0.97 |

So an aggregate whose field every record has gained a fifth to a third, and far less than the benchmark's suggests.

End to end, by `spoor-lab bench --only scan`, in MB per CPU-second and in the order run. The new builds hold other work of
the same hour too.

| | Zen 5, 0.1.0 | Zen 5, `446b776` | Zen 3, `6bc32b8` |
|---|---|---|---|
| Regular expression | 918, 947, 1,004 | 1,280, 1,142, 1,120 | 544, 811, 853 |
| `count by` | 600, 580, 597 | 982, 844, 894 | 496, 551, 566 |
| `stats` | 502, 539, 552 | 794, 752, 684 | 442, 469, 474 |
| `histogram` | 496, 458, 511 | 642, 662, 606 | 360, 381, 383 |
| A busy /8 | 650, 638, 620 | 971, 1,016, 855 | 488, 621, 629 |

The Zen 5 ran 12 GB of a new seed on 12 vCPUs, alternating, under a load of 30 to 140. The Zen 3 ran 16 GB on 32, otherwise
idle. Its first run on a fresh machine is always slow: in an earlier one, clearing pages was 23% of the first scan.
`histogram` must parse every record that it reads, and `stats` every line of text and CSV. Both still miss 800.

Two first attempts were slow. A closure inside the vector code was not inlined, so it ran without the processor's
instructions at 0.75 ns a byte. And on a Zen 3 the passes over a block were still a seventh of a scan, until they stopped
turning each comparison into a bit mask.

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

The same loop on the portable vector library that the parser uses was up to 5% slower, so it keeps its own instructions.

A search for one IPv4 network goes by its spelling instead. That allows for `010.001.002.003`, and takes a second
pass for `::ffff:a01:203`.
