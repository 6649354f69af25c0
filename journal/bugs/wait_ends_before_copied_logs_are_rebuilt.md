# `status --wait` ended before copied logs were rebuilt

**Found by** the tester of backups (a model).

**How it showed.** After a restore onto logs that had been copied, it returned while searches were still partial.

**Cause.** It waited until each file had been tried once, at any time. A round that came before the listing found other inodes and gave up, and the next came seconds later. For a file that had been denied it could come an hour later.

**Fix.** A wait asks for a round, through a register, and lasts until one that began after that has ended.

**Test.** `a_wait_has_the_files_tried_again_that_an_earlier_round_could_not_read` in `crates/indexer/tests/indexing/rebuilding.rs`. It starts from what such a round leaves, so it needs no race.

**Cost.** While a segment is damaged, a wait takes two commits and a pass over its sources' ledger.

**Again.** `a_wait_after_a_restore_lasts_until_copied_logs_are_rebuilt` still failed 8 of 760 runs. The first guess, that the listing had skipped the files, was wrong. The source's duty had moved to a second node, which queued
the files while the first was committing them. An order to rebuild a waiting file was dropped, since a newer version would replace it anyway; but this one was the ledger's, and nothing was indexed.
Such an order now waits its turn.
