# A message's first word was taken for a zone

**Showed.** `-12 errors` and `CAT /etc` moved lines by hours.

**Cause.** Whatever could be a zone was one.

**Fix.** A word before a path and an offset that no place has are none. The rest follow the habit of the file's first
records, or are guesses.

**Test.** `a_zone_counts_however_it_is_stated` in `records/tests/reading/times.rs`, and
`what_may_be_a_zone_or_a_word_is_a_zone_among_lines_that_state_theirs` in `records/tests/reading/times.rs`.
