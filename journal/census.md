# Recording a large source's first listing

`source add` names the files of a source that it can list in ten seconds. For a larger one dates decide, and a new file may bear an old date. The most that Spoor can know is what the first listing
of each key found, so that is kept: the *census*. Sizes are calculated, for 730 million keys in 810,000 pages. Only the last option was built.

| Option | |
|---|---|
| List everything in `source add` | Exact, but the command would take hours, and nothing would alert meanwhile |
| Mark the ranges that were listed, and take a file for new if neither the ledger nor a note of waiting files has it | Stores almost nothing. But each note would have to say how its file was found, three stores would have to be read as of one commit, and excluded keys are in none |
| A placeholder in the ledger for each file | 730 million more rows, which every reader of entries must pass over |
| Hashes in blobs that a register names | 6 GB. Every node gets the register, so the blobs would need merging and a table of their own, which the ledger has already |
| **A row of hashes in the ledger for each page** | 7 GB in 810,000 rows. Backups take it, and it goes with its source |

A row is found by its last key. A scan from there would read up to 16 MB ahead, so the ledger got a look-up of the next row. That is right only if rows do not overlap,
so a discoverer's commit is refused if another has added to the census since it looked.

Keys that a listing passes over are recorded by name, so lifting an exclusion pages for no old file. Local files go by key and size, since nodes may have mirrors with other inodes.
A source that is split off also asks its parent's census.

The mark of the backfill's end stays. It spares the look-ups from then on, and covers a file that is dated after `source add` yet past the retention.
