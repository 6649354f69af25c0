# Just after a rule with `first_seen` is saved, hundreds of thousands of known values delay its alerts by minutes

**Found by** a tester (a model).

**How it showed.** A rule with `first_seen` has just been saved, or its node restarted, and 35 MB of logins of 200,000 known users land. Each 128 users get a search of their own, which reads all those lines again, so the cost is users times bytes: 340 s of CPU. A new user's line waits behind them for over two minutes (B7; known-issues says up to 25 s). Control: as many lines of 1,000 users. It takes two cores for about three minutes.

**Cause**, as far as it was traced by reading the code of the time: alerts/src/first_seen/history.rs:15,88 gives each 128 combinations a search of their own, newest first, so each reads all the unjudged lines again; judge.rs:143 records nothing until the last has ended.

**Fix.** A round begins with at most eight searches, which grow with its candidates. A full round of 16,384 values thus reads the lines 8 times, and not 128.

**Test.** `thousands_of_values_take_few_searches` in `alerts/tests/alerts/first_seen.rs`.
