# Indexing again gave a new correlation nothing

**How it showed.** Lines that its input rule had matched before were not counted.

**Cause.** A recorded match was dropped whole, with its tallies.

**Fix.** It is recorded once more, with no alert, for the counting rules that have not had it.

**Test.** `indexing_again_feeds_a_new_correlation_with_matches_that_have_alerted` in `crates/indexer/tests/indexing/streams.rs`.
