# One cursor in 64 could not be passed to `--cursor`

**Showed.** `spoor search --cursor -iU6T...` was refused as an unknown option, and a test of paging failed now and then.

**Cause.** A sealed cursor is random bytes in URL-safe base 64, so it may begin with a hyphen.

**Fix.** `--cursor` takes such a value, for searches and backtests.

**Test.** `a_cursor_that_begins_with_a_hyphen_reaches_the_node`.
