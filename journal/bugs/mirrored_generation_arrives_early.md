# A mirrored generation was doubled

**How it showed.** `rsync` copies in the order of names, so `app.log.10` gets the text of `app.log.9` before that is overwritten. It alerted again, and
its lines were counted twice until the old file was dismissed.

**Cause.** A copy was known only of the live log, or of the file's own name before compression.

**Fix.** A numbered file is also a copy of the generation before it, if that is indexed, states its times and still has all the text. Generations without
times may well be equal, so they stay two files.

**Test.** `a_mirrored_generation_that_arrives_before_its_old_name_is_overwritten_is_not_doubled` in `crates/indexer/tests/indexing/streams.rs`.
