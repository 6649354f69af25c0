# A time with a zone in brackets was read as UTC

**Found by** the tester of clients and answers (a model).

**Showed.** `--from 2026-03-01T11:00[Europe/Berlin]` began an hour late.

**Cause.** The parser of civil times passes over the zone.

**Fix.** Such a time is parsed with its zone.

**Test.** `a_time_is_read_in_the_zone_that_it_names` in `cli/tests/end_to_end/answers.rs`.
