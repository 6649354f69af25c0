# A rebuild missed a file that was overwritten meanwhile

**Found by** the tester of the catalog and rebuilds (a model).

**Showed.** The lost segment was dropped as rebuilt, and complete answers lacked a version's lines.

**Cause.** A stretch of the ledger ended at a displaced key, and the file was displaced past it. Nothing checked the round's account.

**Fix.** A stretch ends at a name. A segment is dropped only once a second pass over a confirmed ledger finds no entry that leads to it. That takes at most a tenth of the time, and one pass at the end. The catalog cannot check it alone: its lists of hidden files name too many, so no count proves a segment empty.

**Test.** `a_file_that_is_displaced_past_an_earlier_version_still_comes` in `indexer/src/reindex/queue.rs`.
