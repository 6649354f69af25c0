# A local log that grew and was rotated on its way back to a source doubled

Found by a tester of the operator's tools, a model.

**How it showed.** A folder moved back to the source that it had been split from. A log that was rotated in between was shown by both sources, and paged again.

**Cause.** It continued the first source's memory of it, which ended the search for its text in the other source. 53a0285 had mended that for objects only.

**Fix.** Only a text that its own source shows ends the search.

**Test.** `a_log_that_grows_and_is_rotated_on_its_way_back_is_shown_and_alerts_once` in `indexer/tests/indexing/split_copies.rs`.
