# A download waited for a namesake that had been renamed unseen

**Found by** the second reader of the model test (a model).

**How it showed.** Seed 2701547 of the histories showed two lines one look late.

**Cause.** The ledger still had the log under an earlier download's passing name, which is no namesake of the next.

**Fix.** The name that the file has now counts too. The judge had let any file wait that repeated a dated line; it now lets only a new one wait, for a line that was read from another file.

**Test.** `SPOOR_HISTORY_SEEDS=2701547`, which `seeds_that_once_failed` plays in `indexer/tests/histories/main.rs`.
