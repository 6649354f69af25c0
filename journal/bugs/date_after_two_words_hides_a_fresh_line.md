# A date after two words hid a fresh line

Found by a tester (a model).

**How it showed.** `purged through 2020-01-01 00:00:00 by mallory` had that date as a sure one, so a hunt of the last hour was empty with no warning.

**Cause.** Retention did not trust the date, but answers did.

**Fix.** A date after words that may not expire its line is a guess: one over 14 hours before its file.

The first try made a guess of every time that may not expire its line. That took in `INFO DATE`, `[main] DATE` and fields such as `log_time`, so every backfill of such logs warned. It failed 20 tests of ordinary logs, and the control of the next bug's script asks for no warning there. A level, a cell or a field's name beside a date is evidence that words are not.

**Test.** `a_long_past_date_after_words_is_a_guess`. The tests that held such a date to be sure now hold it to be a guess.

**Cost.** A backfill of logs such as `HOST APP DATE message` gives warnings until the source has a `--time-format`.
