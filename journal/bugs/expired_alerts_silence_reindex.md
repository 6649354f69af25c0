# One expired alert kept every rule from a file that was indexed again

**How it showed.** A rule that was saved later raised nothing, and nothing said so.

**Cause.** With part of a file's history gone, no rule was run on it.

**Fix.** A stream notes which rules have matched in it, and only those are muted. Entries of earlier releases lack that until they
have been indexed again.

**Test.** `indexing_again_runs_a_new_rule_on_a_file_whose_alerts_have_expired` in `crates/indexer/tests/indexing/streams.rs`.

**What failed, or is left.** The first reproduction expired its alert with a slow clock, which no longer works. The test commits
the expiry itself.
