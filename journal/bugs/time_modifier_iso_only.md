# Time modifiers read only ISO dates

**Showed.** On Apache's and other times that Spoor understands, a night rule missed the night, and a rule for `not office
hours` fired at noon.

**Cause.** The matcher had a parser of its own.

**Fix.** What is not ISO goes to the parser of event times (`WallClock`). A part that can be read two ways, such as the day
of `01/02/2026`, matches nothing.

**Test.** `time_modifiers_read_every_time_that_an_event_can_have` in `rules/tests/rules/misses.rs`.

**Limits.** A source's `time_format` and `date_order` are not used, since the matcher sees only the value
(`known_issue_time_modifier_ignores_date_order`). No fix was tried.
