# A retention forgot a last line that waited for its end

**Found by** the tester of the operator's tools (a model).

**How it showed.** A quiet log's new line had no line end. After a restart it was neither indexed nor pending.

**Cause.** The entry expired by the times of its other lines, and an expired entry does not know that it is unfinished.

**Fix.** An unfinished entry does not expire while its file exists.

**Test.** `a_log_whose_last_line_waits_does_not_expire_by_its_other_lines` in `crates/indexer/src/discovery/review.rs`.
