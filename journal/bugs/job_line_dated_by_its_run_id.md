# A job's line was dated by its run's ID

Found by a tester (a model).

**How it showed.** `backfill__2026-01-10T00:00:00+00:00 2026-03-01T12:00:00Z INFO` had the first date, as a sure one.

**Cause.** A date counted as part of an ID only if exactly one character joined it to the word before.

**Fix.** Any number of them do. Several joiners *after* a line's leading time are left as they were, since no trace would find those files.

**Test.** `a_time_in_an_id_yields_to_the_next_however_it_is_joined`.
