# Substrings

## The problem

Most Sigma rules test for substrings, and a hashed dictionary cannot be searched for one. Words repeat, so their
n-grams are nearly free. Random identifiers are the cost: `mimikatz` may lie inside any of them, and the index
must never miss it.

## Designs

All were built (`experiments/index-rules`) and measured on the 16 GB generated corpus. Size is the whole index;
with no substring terms it was 2.04%. The other columns are the share of compressed logs that must be read.

| Design | Size | `*evil*` | `*xmrig*` | `*rclone*` | `*procdump*` | Worst of 100 with 20 hits |
|---|---|---|---|---|---|---|
| Trigrams of all tokens | 2.31% | 18% | 9.6% | 30% | 9.7% | 49% |
| 4-grams of words; minimisers over 7 letters for tokens that look random | 2.31% | 90% | 90% | 90% | 0.00% | 0.22% |
| The same, with grams for 2 KB of those in each block | 2.36% | 78% | 78% | 78% | 0.00% | 0.22% |
| The same, over 6 letters | 2.43% | 78% | 78% | 0.66% | 0.00% | 0.53% |
| The same, over 5 letters | 2.51% | 78% | 0.58% | 1.2% | 0.00% | 0.14% |
| **4-grams of all tokens** | 2.60% | 0.64% | 0.04% | 0.01% | 0.00% | 0.15% |

Trigrams saturate: there are only 17,576. Minimisers are small, but have a cliff: a literal shorter than the
window reads every block with one random token. We had estimated 4-grams of random tokens as too costly and built
the classifier first. They cost 0.3% more, so the classifier went.

The choice is closer on real logs. On 123 MB of them in one segment, the index was 0.90% with no substring terms,
1.72% with minimisers and 2.96% with 4-grams. Zeek TSV, with a random ID in most of its short lines, went from 2.0% to 4.0% to
7.5%. Those segments are small, and much of that was keys: a table of short terms later took it to 4.95%
(`index-terms.md`).

Minimisers remain as a bound: past 64 KiB of long tokens in a block they replace grams, so base64 cannot fill all
457,000 grams in every block.

A sorted dictionary was not built. It would find prefixes, but a substring would have to read all of it.

## Additions

- The first four characters of a token are a term, for 0.10%. It prunes `web01*` and the start of a hash, which
  have no run of four letters.
- Two letters, a slash and three letters are a term, for paths. The generated logs hold no `\Temp\`, so
  `*\Temp\evil*` proves nothing there. `*\System32\evil*` and `*\Windows\evil*`, absent but made of words that are
  present, offered no block.
- Grams of `a` to `f` alone are left out, since any block with hashes has them all. The middle of a hash is a scan.

## Requests

A substring costs about six lookups a segment, made together, against one for a word: up to five grams and the term for
encoded data. Long lists take more. The target for an absent indicator is 4 requests in all, one of them the catalog's, and
**substrings miss it**. We tried three grams on twelve absent substrings in the 16 GB corpus:

| Grams | Requests to find the blocks | False blocks, 2 or 3 requests each | Hunts with none |
|---|--:|--:|--:|
| **5** | 5 to 10, mean 6.3 | 26 | 4 |
| 3 | 4 to 6, mean 4.8 | 14 | 6 |

That three grams met fewer false blocks surprised us. The generator builds its substrings from a few syllables, and we suspect that
the step of three happened on rarer grams; we did not check. Either way, three lookups alone use up the target, and the gain would not last. A gram of random
identifiers is in about one in twenty of the blocks that have any, so by calculation three leave some 40 false blocks in a segment of 3 TB
and five leave none. We kept five.
