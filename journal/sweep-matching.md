# Matching 100,000 indicators

## The problem

Every worker of a sweep must say which indicators each candidate record holds. Workers are short-lived, so the
time to build the matcher counts as much as its speed.

## Options

Aho-Corasick is the usual answer. But indicators match only at word edges, so the alternative is a trie over
tokens, kept as a hash table of its paths, behind one bit for each first token. Keying each indicator by a single
token was rejected on paper: feeds hold thousands of URLs that differ only in an address's octets.

Domains and hashes in equal parts, over 304 MB of generated lines, best of five on a busy machine, by
[experiments/text-search](../experiments/text-search):

| Indicators | Token trie: build | MB/s | Aho-Corasick: build | MB/s |
|---|---|---|---|---|
| 100 | 0.02 ms | 1,095 | 4 ms | 581 |
| 100,000 | 40 ms | 1,049 | 3,355 ms | 181 |

The automaton takes 56 MiB, while most tokens touch only the trie's 512 KiB of bits. We kept the trie.

Networks take one hash lookup for each prefix length in the list, so they too cost the same however many
there are. With addresses in the list as well, `examples/scan.rs` gives 593 MB/s for 3 indicators and 562 for
100,000.

## What failed

The first tokeniser went byte by byte and hashed every token: 234 to 281 MB/s in that same test, with over a third
of the matcher's time in the tokeniser. Building a bit mask per 64 bytes, and testing a token by its length and
first eight bytes, gave a little over twice that.

A sweep still runs below the 800 MB/s of a scan, at about 450 with decompression. It reads only the blocks that
the index offers, so we stopped there.
