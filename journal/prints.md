# Prints: a hash for each record that is not copied

An object's first overwrite must tell the lines that it keeps from late ones. Nothing says beforehand which objects will be overwritten, so all pay.

| Option | Bytes a record | Why not |
|---|---|---|
| A sum of all hashes | 0 | It knows only a version that keeps every line in a row. It stays, since it outlasts a lost segment |
| The sections' checksums | 0 | They are of 128 KiB, and a small export is one section |
| Times alone | 0 | A late line would page nobody |
| 32-bit hashes | 4 | Two versions of a million lines would share about 230 by chance, and each is a missed alert |
| A copy of everything | About 37, the size of the gzip files | Four times the cost, though it also keeps the lost lines. `--copy always` chooses it |
| **64-bit hashes, and times as differences** | **9.4** | Chosen. The times bound the gap, and give the evidence that a copy gives |

On `spoor-lab generate --size 400MB --days 1` (1,272,008 records of 314 bytes, gzip), the index grew from 20.6 MB to 32.5 MB: from 5.1% of the logs to 8.1%.
At the brief's 30 TB a day that is about 0.9 TB a day, by extrapolation. CPU was not measured. Hashes of 48 bits would save a fifth of it, and miss
one alert in about 280 such overwrites of a million lines.

Prints lie at the end of their frame's heap in the block table, so a search fetches none, and merges, retention and backups need to know nothing of them.
Their lengths follow the frame's rows, where a node of format 4 does not look.

[Index bytes](index-bytes.md) has how they were later packed tighter and set apart.

## Keeping them only where overwrites are plausible: not built

Prints are 3.0% of generated logs, and the largest part of the bill. The plan was to leave them out in a source of over 100 million records that has had no overwrite for eight days. Six kinds of first overwrite
had been tried without them, and no alert was missed or repeated.

We turned them off and ran the indexer's 747 tests of whole nodes and of histories. Seven failed, and passed with prints:

| Without prints | Tests |
|---|--:|
| **A match alerts twice**: one of the last instant, if the versions share just one earlier line; one in a JSON list that grows from one element | 2 |
| A gap is wider than the lines that were lost | 3 |
| Old lines page, as under a newer rule | 2 |

By reading, a line whose alert has expired would page again too, since its trace has no time and so shows no evidence. That breaks the promise of one alert for each match. And it is not one file's risk:
a source that is rewritten in bulk has no prints for any of its year.

| Option | Why not |
|---|---|
| None for a file in which no rule matched | No alert could repeat. But all Sigma rules match about once in 11 MB of generated logs, and most bytes lie in larger files, so it would save little where there are rules |
| Only for blocks with a match, and the last | It might save five sixths, by a guess. The comparison knows all of a text's lines or only its alerts, and several rows of the closed table of evidence need all |
| None in a bucket that keeps versions | An old version may be denied or deleted, which is one of the seven |
| Shorter hashes, told apart by time | A line's time depends on the reading and the settings, and its hash must not |
| A setting for sources that are written once | It would keep the promise by default, and is what we would build next |
