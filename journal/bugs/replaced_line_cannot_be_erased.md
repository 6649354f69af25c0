# A replaced line could not be erased

**Found by** the tester of backups (a model).

**How it showed.** Under `--overwrites replace`, a secret stayed in a shared segment after `source reindex`.

**Cause.** Only a dismissal made an order rewrite segments with hidden files.

**Fix.** Every order of a user does, which costs those merges.

**Test.** `an_order_purges_its_times_though_nothing_was_dismissed` in `crates/catalog/src/state/reindexing.rs`.
