# A mirrored generation waited for the next log

**Found by** the model test, seed 6101206.

**How it showed.** `app.log.1` was written over in place, and its last lines were not shown for 30 s.

**Cause.** One of them equalled a late line of `app.log`, so it seemed an unfinished form of that.

**Fix.** A generation that has taken the lines of one log does not wait for a namesake of another.

**Test.** `seeds_that_once_failed` in `indexer/tests/histories/main.rs`.

**Cost.** None.
