# A text that expired as it was overwritten became a gap over all time

**Found by** the promise checker (a model), once.

**How it showed.** A file whose lines were past the retention was overwritten 3 s after it landed. Answers stayed partial.

**Cause.** Its entry expired between the comparison and the commit. An expired entry has no times, so its gap got all that it could have had.

**Fix.** The catalog makes no gap of an expired entry.

**Test.** `a_text_that_expires_just_before_its_overwrite_is_committed_leaves_no_gap` in `indexer/tests/indexing/passing_failures.rs`. The race was not repeated on the real programs.

**Cost.** None.
