# A moved object alerted again

**Found by** the reviewer of known issues (a model).

**Showed.** An object moved from `incoming/` to `done/` alerted under new IDs, and was shown twice.

**Cause.** As for [staged rows](spark_staging_repeats_rows.md).

**Fix.** The same.

**Test.** `an_object_takes_the_lines_of_one_that_has_left_any_key` in `indexer/tests/histories/relatives.rs`.
