# A second `stats` ordered times as text

**How it showed.** Within one second, `min` and `max` gave each other's time.

**Cause.** Times were passed on as text with no trailing zeros, in which `00.5Z` comes before `00Z`.

**Fix.** They are passed to an aggregate with nine digits, and its keys, `min` and `max` become times again.

**Test.** `times_stay_times_in_later_stages` in `crates/query/tests/query/aggregates.rs`.
