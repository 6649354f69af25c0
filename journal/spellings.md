# One indicator, however it is spelt

0.4.0 gave a complete and empty answer for an address with a port in a field, a hash with colons, a name in punycode, a host before
tcpdump's `.https`, Entra's `kim_partner.example#EXT#@`, and a name after `C:\a.exe\t`. It also dropped `CORP\nadmin` from a search for
`NOT admin`, while the same query alerted on it as a rule. Each was shown on the real program.

## Where a spelling is added

| Place | Reaches old blocks | Costs |
|---|---|---|
| The parser gives `a OR b` | Yes | It changes each rule's expression, which counting rules' lives are hashed from. A spelling would also exclude lines |
| A test is widened as it is compiled | Yes | Probes, unless the spellings share a key. The matcher, both prefilters, the planner and sweeps must each know |
| A reading | Only after indexing again | No probe, and nothing above `records` must know |

The second was the default, and the third was taken where the second makes ordinary hunts dearer.

| Spelling | Widening would cost | Chosen |
|---|---|---|
| Port | Nothing. The index has the key of any address in free text | Widen |
| Punycode | One probe, only for a name that has another script | Widen |
| Hash | See below | Widen, since no query of an old index finds such files |
| Guest | Two probes for every mail address. `domain(a.com)` would read each block with `x-a.com` and the word `ext` | A reading. `ext` finds the old files |
| tcpdump | The same with `ip`, which every `src_ip` has. That all but gives up the bit that keeps `google-analytics.com` from `domain(analytics.com)` | A reading |
| A break in a path | Four probes for one in each hunt that starts with a letter: `evil`, `tevil`, `nevil`, `revil`. An IPv6 or MAC address would still have no key | A reading, though no query finds the old files. They need `source reindex` |

These costs are calculated from the terms, and were not measured.

## A hash costs one probe

The index already has a term for any six parted bytes, as a MAC. It is the term of their twelve digits, and so is a long token's prefix.

| Lookups | Absent | In a segment that has it | Reads in vain |
|---|--:|--:|---|
| The token or a MAC | 2 requests | 2 | Nothing |
| The prefix alone | 1 | 1 | Whole blocks for sections, and every hash that starts alike |
| The prefix, then the token or the last six bytes | 1 | 3, in two round trips | Nothing |

The last was chosen, since most segments lack the hash. The generator's near misses differ in the last digit, which ruled out the second.
One hash in 280 starts with twelve decimal digits, has no prefix, and takes two probes.

Marks and ports are taken off the log's text, and not put on the query, so that a list of 100,000 hashes stays its size.

## Bytes with spaces cannot be found by widening

`certutil` and hex dumps write `d4 1d 8c …`. Such a text has no term but those of its bytes that are two letters, which one byte in seven is. To see what
the spelling would add to every hunt, 20 random hashes of each size were searched for with spaces, in 300 MB of the generator's logs (378 blocks).

| Absent hash | Joined: logs read | With spaces: mean | median | Scans, of 20 | Mean, at 11 PB |
|---|--:|--:|--:|--:|--:|
| MD5 | 0 | 18% | 5% | 3 | 2,000 TB |
| SHA-1 | 0 | 7.6% | 3.5% | 1 | 840 TB |
| SHA-256 | 0 | 2.6% | 3.0% | 0 | 290 TB |

The allowance is 10 GB, so the query is not widened. A hash that is typed with spaces finds every form, also in old blocks.

## So they have terms, from the sixth edition on

| Option | Why not |
|---|---|
| A reading that joins each run | A line's other words join too. `10:00:59 d4 1d …` or `… 7e 10.1.2.3` gives a token of 34 digits, which no hunt finds |
| Terms for the ends of each whole run, as with colons | The same |
| Any stretch, but no terms for a run of over 128 bytes | A field can be a short part of a long run, so the matcher would find what the index lacks |
| One term for all long runs, past an allowance | A second lookup for every absent hash |
| **Any stretch of 16 bytes or more, by the terms of its first and last six** | Chosen. The joined hash finds exactly the lines that the spaced phrase does |

Those are the terms that colons give, so a hunt's lookups are the same as before. An MD5 adds two terms and a SHA-1 ten. A long dump adds one for each byte, as it does with colons.
An absent hash took 10 or 11 requests on a year of 2 GB, before and after. Finding runs is about a dozen instructions for 64 bytes, by count, where indexing takes 3,200.
Logs that are nothing but random spaced bytes pay in size. With 16 a line the index grew from 13% of the text to 27%, and with 1,000 a line from 0.7% to 162%.
The old index cannot say which files have such runs, since 9% of MD5s have no byte of two letters. So an upgrade indexes again only those that it reads anyway.

The work showed one more silent zero: after `parse`, `where h="HASH"` or a name in another script took the other spellings in the matcher, but the index was asked only for the typed one.

## Labels vary one by one

A browser decides for each label whether to show punycode. The first version spelt a whole name one way or the other, and only the first part of a pattern.
Now each label is a choice, across all parts. One label has two spellings as before, two have 4 for 2, and four have 16. Past four the first labels vary
together, since a list of long names must not take exponential memory. Each spelling is one more first lookup, and four absent mixed names read no log.

Decoding the log's side would need no bound. But the index would be asked for each label alone, and not for the chain, so `domain(пример.рф)` would read each
block that has both words.

`f="10.1.2.3"` and Sigma's plain values take `::ffff:` off the log's text as they do a port. The key is the same, so it costs nothing. The typed text stays literal:
it does not find `::ffff:a01:203`.

## Negation

A search now gets `or_as_written`, as a rule does. Wrapped around the whole filter, that would have made a scan of `EventID=1102 NOT x`, since
the planner knew only the words of such a test. So the terms that negate nothing stay outside it, where the planner of 0.4.0 finds them too.

A spelling is treated alike: a condition holds with other spellings or without. Widening only the terms that are not negated was simpler, but
`f=10.0.0.0/8 NOT f=10.1.0.0/16` would then find `10.1.2.3:443`. The second try runs only if a spelling passed a test in the first.

Readings are still not mixed. A line that needs one reading to be found, and that another excludes, is not found. Trying each value's readings apart
is exponential, and ignoring readings under `NOT` would alert on `%2Fadmin%2Fhealth`.

## Breaks in paths

The guess that a break stands only before a capital or a digit could not be deleted. With every break decoded, `\tC:\temp\a.exe` has no reading
that holds the path. So that reading stays, and one with every break follows it.

On four captures of Windows events (27 MB), a third of the lines have such a backslash. The table of terms grew by 0.5%, and the index
stayed at 0.83% of the logs. Indexing one of them without rules took 8% more instructions, in an unoptimised build.

## Sigma's `'null'`

A new test would have been a new shape between nodes. A null passes only the plain word, so `nul[l]` is the test that was wanted, and 0.4.0
knows it. It is put in after a rule's expression has been hashed.
