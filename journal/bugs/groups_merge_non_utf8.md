# Names that are not UTF-8 were one group

**Showed.** Five Windows-1251 users who failed once each raised a brute-force alert.

**Cause.** Each such byte was read as U+FFFD.

**Fix.** The byte's value follows that character in what counting reads.

**Test.** `names_that_are_not_utf8_stay_apart`, in `crates/rules/tests/rules/counting.rs`.

**Also.** The first fix left backtests out, since they read search results. Their searches now ask for the same spelling, which
`a_counting_backtest_keeps_encodings_apart_and_judges_no_cut_window` shows.
