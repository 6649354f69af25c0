# Names that are not UTF-8 were one group

**Showed.** Five Windows-1251 users who failed once each raised a brute-force alert.

**Cause.** Each such byte was read as U+FFFD.

**Fix.** The byte's value follows that character in what counting reads.

**Test.** `names_that_are_not_utf8_stay_apart`, in `crates/rules/tests/rules/counting.rs`.

**Also.** A backtest reads search results, in which the bytes are already lost, so it still merges them.
`known_issue_backtest_merges_non_utf8` shows that.
