# During an upgrade, a query with no range or field got no second look

**Found by** the tester of the fixes to answers and reading (a model).

**How it showed.** `histogram` and `min(@time)` were complete under the old reading's times. So were a count over a short zlib tail, and one of 31 for 5 over Delta's bookkeeping.

**Cause.** [The second look](../second-look.md) was skipped for any table that the index can fill, and the index knows the old times.

**Fix.** It is taken if anything in the pipeline reads a time or a field, and for a sweep, which gives first and last times. An old file with stray bytes is a gap for counts too.
An old block of a table's bookkeeping is a gap wherever it adds to an answer. Taking the second look for that would have made every large count partial.

**Test.** In `search/tests/cluster/misreadings.rs`: `what_is_made_of_misread_times_is_partial_though_it_has_no_range`, `a_count_is_partial_over_bytes_that_an_old_reading_took_for_harmless` and `an_answer_with_bookkeeping_that_was_taken_for_a_log_is_partial`.

**Cost.** During an upgrade, such queries read up to 1 GiB more, and are partial if they match more than that.
