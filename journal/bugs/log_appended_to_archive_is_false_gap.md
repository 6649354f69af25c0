# A pending log that is appended to its archive stays a gap

**Found by** the tester of the fixes to discovery (a model).

**How it showed.** All its lines are indexed from the archive, and answers stay partial.

**Cause.** An ousted log's heir must start with its first 4 KiB. That is new with the gap for logs that rotation drops.

**Fix.** None yet.

**Test.** None.
