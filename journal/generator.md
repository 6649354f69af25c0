# Generated logs that are hard, with answers that are known

**Problem.** Index size and speed depend on the corpus more than on anything we tune, and a generator that repeats
itself flatters both. We also need the right answer to a hunt over terabytes that no oracle can scan.

## Hardness

The bar is a gzip ratio of 6 to 10 and 3,000 new tokens per MB. A token is a run of ASCII letters and digits, with
case ignored. Records come from templates whose values follow a user, a session, a peer or a program, with six sessions
interleaved, so they repeat the way real logs do.

The first version passed on 1 GB, and we wrongly took that as enough. The rate keeps falling, because short random
tokens (ports, the four-digit groups of a UUID) run out of new values.

| Distinct tokens per MB, over the first | 1 GB | 2 GB | 4 GB | 8 GB | 16 GB |
|---|--:|--:|--:|--:|--:|
| First version (gzip ratio 8.4) | 3,331 | 3,083 | 2,735 | 2,639 | |
| With a UUID in each Sysmon record (8.0) | 4,068 | 3,589 | 3,217 | 3,061 | 3,016 |

The margin at 16 GB is thin, and a much larger corpus probably falls a little under 3,000; that was not measured.
By source the gzip ratio runs from 4.7 (syslog) to 12.7 (Okta). 16 GB took 5 to 6 s on 32 cores, compression included.
In `spoor-lab load`, one core generates about 200 MB/s.

## Known answers

Scanning afterwards does not scale, and hoping that random values never collide fails for IPv4: a corpus draws on 33
million addresses, one in 64 of those the generator can write. So addresses and domains are a permutation of a rank,
with ordinary records drawing low ranks and indicators high ones. Random identifiers never hold seven letters in a row,
so they cannot spell a planted substring. Hits are placed by byte position before anything is written, so any machine
knows every count from the options alone.

Planted substrings other than the four named tools contain `zq`. That keeps them out of joined words, but gives them
rarer n-grams than English has: judge a substring index by `mimikatz`, `sharphound`, `meterpreter` and `kerberoast`.

## Rules

Copying real records faithfully was wrong for rule benchmarks. With 3,752 public Sigma rules, 1 GB gave 73,741 alerts:
71,815 from one rule that matches every call by an assumed role, and 1,830 from a Cyrillic file name that a homoglyph
rule dislikes. Without that field and that name, 1 GB gives 95 alerts on 67 of its 2.3 million records.
