# A log that was rotated while its volume was away stayed a gap

**Found by** the tester of the fixes to discovery (a model).

**How it showed.** All its lines were indexed from the compressed generation, and answers stayed partial.

**Cause.** The next log of its name now displaces a lost file's entry, and the search for its heir went by the displaced key.

**Fix.** It goes by the name.

**Test.** None in the project; the tester's script was run again.
