# An oracle that owes nothing to the product

**Problem.** Comparing an indexed search with an unindexed search by the same matcher finds index bugs, but agrees with
every bug in reading, decoding and matching.

**Options.** Reusing the query parser and matcher would have been free and blind to those. `grep` cannot decode JSON
escapes or IPv6 spellings. We wrote a second, naive implementation from the query language's description, on
`serde_json` and `csv`, taking the query as text so that the parser is checked too. It costs 16 CPU-seconds per GB, so
large runs use planted indicators instead, and a test holds the two against each other.

**Making the property test bite.** Random words alone give queries that match nothing, and a tiny vocabulary gives
terms that are in every block, where a lost token cannot show. So patterns are cut at any character out of the text of
real records, and the test fails unless over a quarter of its queries have between 1 and 199 matches. Deflate blocks,
gzip members and zstd frames end at random bytes, and blocks are 300 or 1,000 bytes.

**What it found.** On the first run 7 of 300 queries disagreed, all about where an IPv6 address ends.

| Text | Outcome |
|---|---|
| `2001:db8:1::443true` | The oracle found `2001:db8:1::`, although a digit adjoins it. The oracle was wrong. |
| `10.7.2.3:2001:db8:1::443` | The oracle took the `3` into the run of groups and found nothing. Spoor's reading is the useful one. |
| `2001:db8:0:0:0:dead:0:1:10.3.2.0` | Spoor took the dotted end into the run, which was then no address. The oracle fell back to the eight groups. Spoor was wrong. |

At first the oracle was changed in all three, and then 12 corpora and 3,600 queries agreed. A second reading, from
"that address anywhere, in any spelling", upheld the first two changes and not the third: it had made the oracle agree
with a lost line. The oracle has its fallback again, and both now go further than it did. `2001:db8::1:10.3.2.0` is
a valid address and also two joined ones, so both readings are found, since an extra line costs a hunter less than a
missing one. Only `::ffff:10.3.2.0` is never split.
