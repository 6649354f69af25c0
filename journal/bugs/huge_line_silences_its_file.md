# One huge line silenced its file

**Showed.** A record of over 32 MiB failed the file, so no other line was found or alerted.

**Cause.** The limit was an error of the whole read.

**Fix.** The record is passed over piece by piece, to its line's end or its closing brace, and the file has a gap. The
test that an endless record is refused asked for the bug, and now asks that it is left out and not held. The indexer's
test of a refusal midway uses the limit on expansion instead.

**Test.** `a_record_past_the_limit_costs_only_itself` in `records/tests/reading/limits.rs`.
