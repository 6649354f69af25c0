# A list of times stalled indexing

**Showed.** One record with 100,000 local times kept an indexer busy for minutes.

**Cause.** Each candidate was completed with its siblings' zone, which passes over the list.

**Fix.** Only the best is completed, and at most 16 dates look for a clock.

**Test.** `a_list_of_times_is_read_in_linear_time` in `records/tests/reading/client_text.rs`.
