# Removing a source dropped only copies without asking

**Found by** the tester of backups (a model) and the review of known issues (a model).

**How it showed.** `source remove` needed no `--yes` for a log that was excluded and deleted, nor for lines that only an old version had.

**Cause.** Only the index's copies of entries that are marked as gone were looked at, and no listing marks an excluded or archived file.

**Fix.** Each file is tried with a read of one byte, and an old version counts as a copy. A source of over 20,000 files always asks.

**Test.** `removing_a_source_asks_for_an_old_version_until_it_expires_even_if_it_is_excluded` in `crates/indexer/tests/indexing/old_versions.rs`.
