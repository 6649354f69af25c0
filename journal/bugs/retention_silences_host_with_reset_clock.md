# A retention silenced a host whose clock was reset

**Found by** the tester of the operator's tools (a model).

**How it showed.** A log dated 2000 paged only for its first version.

**Cause.** Once an entry had expired, every line of the next version that was dated before the bound was taken for one that had expired.

**Fix.** Where the entry has a mark, that alone says which lines are new.

**Test.** `a_line_that_is_added_to_an_expired_log_pages_whatever_its_date` in `crates/indexer/tests/indexing/retention.rs`.
