# A log without times that said the same again passed for its predecessor, which had moved far

**Found by** the rotation model, with seed 842613.

**How it showed.** A log was moved to a distant folder of its source, and the next one had the same text. Its line was neither shown nor alerted on when `status --wait` returned.

**Cause.** The old file was looked for beyond the neighbouring folders only if all its lines had one time.

**Fix.** It is also if they have none.

**Test.** `a_log_without_times_that_says_the_same_again_alerts_wherever_in_the_source_the_first_is_moved` in `crates/indexer/tests/indexing/streams.rs`.

**Cost.** A batch in which such a log is replaced by another file reads the source's folders once, up to 100,000 names.
