# Archiving a file in place dropped its copy

**How it showed.** Under a new ETag the file could not be read, and its lines were gone despite `--copy always`.

**Cause.** The failed version replaced the indexed one.

**Fix.** A version that cannot be fetched displaces the indexed one, which keeps its copy. Answers are partial, since the new
bytes may differ. Once they can be read and prove the same, they take over.

**Test.** `a_version_that_cannot_be_fetched_leaves_the_indexed_one_until_it_can` in `crates/indexer/tests/indexing/streams.rs`.
