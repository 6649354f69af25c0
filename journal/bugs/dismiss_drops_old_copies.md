# Dismissing dropped the only copy

**Showed.** After an upgrade from 0.2.0, `source dismiss` took a deleted file for one with no copy. A first fix waited until indexing
again had failed to fetch the file. If the logs gave 503 at that moment, the copy was not looked for, the next read found the file
deleted, and the next dismissal destroyed the lines. Answers were complete without them.

**Cause.** Old entries do not say whether there is a copy, and a failed attempt was taken for proof that there is none.

**Fix.** Dismissing reads the files' rows in the index, and keeps a file if any block of its records is a copy. That also covers zstd files
that are copied in part. If the index cannot be read, nothing is assumed. The same loss had other ways in:

| Event | Now |
|---|---|
| The store does not say whether a file of 0.2.0 can be read | Its batch is tried again, so the file is still read from its copy |
| A copied file is overwritten with something that fails | The copy stays, as a deleted file's does |
| It is emptied, or overwritten with lines of other times, between an upgrade or a change of settings and its turn to be indexed again | Likewise. A local log of an earlier release is first looked for in its own file and the rotated ones, by its first block |
| A name is dismissed that stands for a failed version and an earlier copy | The copy stays |

Naming a file of which only a copy is left still drops it. That is the one way to ask for it.

**Cost.** A dismissal reads the block tables around the gone files. If a copied file is corrected while its times are read differently,
both versions show until the old one is dismissed.

**Tests.** `indexer/tests/indexing/copies.rs`.
