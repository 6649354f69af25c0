# An uploaded rotation doubled its log

**Found by** the tester of changing files (a model).

**Showed.** In a bucket, `olddir` or a monthly `dateformat` doubled lines and alerts.

**Cause.** A new object was compared only if one of a few guessed keys had an entry.

**Fix.** Every object leaves a clue of its first dated record, and a new one that finds such a clue is compared. [The design](../unfinished-files.md) has the cost.

**Test.** `an_object_takes_the_lines_of_one_that_has_left_any_key` in `indexer/tests/histories/relatives.rs`.
