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
