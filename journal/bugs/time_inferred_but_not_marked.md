# Inferred times were not marked

**Showed.** Old syslog got the wrong year, and retention removed a fresh record by its `firstSeen`.

**Cause.** The year came from the file's time alone, and another moment passed for the event's.

**Fix.** A date in the key gives the year. An earlier moment is a guess, and yields to the file's time if it is over a
day before that.

**Test.** `the_files_name_may_give_the_year` in `records/tests/reading/own_times.rs`, and
`an_earlier_moment_is_a_guess_and_never_ages_a_record` in `records/tests/reading/own_times.rs`.
