# How a spent file is known

The backup of an edited log, and a table's compacted file, stay in their folder after a rewrite has taken their lines. Each must be known as a copy whenever it is read again.

| Option | Verdict |
|---|---|
| By its version | A touch doubled every row: 40 for 20 |
| By a mark in its entry, set at its next look | It doubled if it was touched before that look, and when it was moved, compressed or expired, which all lose the entry |
| By finding all its lines in other entries | Fails once one is dismissed, replaced or expired. It hid sound files in 2 of 2,000 seeds |
| By a mark that the catalog puts in the vacated entry | Not tried: it covers only the touch |
| **By clues made from its text's mark, left by the commit that takes the lines** | Chosen. They need no new stored shape, and outlast every entry |

One clue leads to the takers, and so to the folders that hold the lines. The other leads to the folders in which a file has had the text. Under an unrelated name, a file is spent only
if none of those still has it. So another host's equal log keeps its lines.

One piece of code now takes the lines back, for backups and tables alike. The rules have judged all of a spent text, so it raises no alert then.

It costs one more pass over each new local file, two lookups for that, one lookup for each new Parquet object, and up to two ledger rows for each spent text, which are never removed.
