# A log and its copy were both shown if they were there when the source was added

Found by a tester of the core and by one of the operator's tools, each, a model.

**How it showed.** `app.log` beside its copy `app.log.1`, or `app.log.1` beside `app.log.1.gz`, was counted twice for good, also after the rotation had ended.

**Cause.** Historical files were never compared, since generations without times may only happen to be alike.

**Fix.** A historical file is a duplicate of its uncompressed twin, and of its log if it can state times. When the original goes, it is traced like a new file, and takes the text over. Its matches stay historical.

**Test.** `a_log_that_is_half_rotated_when_its_source_is_added_is_shown_once` in `indexer/tests/indexing/archiving.rs`.

Pairs that are indexed already stay as they are.

**A tester of the fix** found that any line with six digits, such as an address, passed for a time, so equal nightly reports were hidden as copies. The reader itself now says whether the first lines state times
(`old_generations_without_times_that_say_the_same_are_all_shown`). Excluding the plain twin afterwards still shows its lines twice, since an excluded file stays indexed (`known_issue_excluded_log_stays_beside_its_twin`; no fix tried).

**Too wide at first.** Any `X.gz` beside an equal `X` was a duplicate, which `records_asides_and_times_equal_the_oracles` caught: equal text under another name is another file (P2). Now `X` must have a rotated name.

**A second tester** hid equal reports that quote a time. A log that has been written to since its supposed copy, and is no longer, has said the same again, and is now no original
(`an_old_generation_is_no_copy_of_a_log_that_has_since_said_the_same_again` in `lookalikes.rs`).

That has a price, which a third tester showed: a true copy of a log that was only touched since is shown too (`known_issue_old_copy_of_a_touched_log_doubles`).
