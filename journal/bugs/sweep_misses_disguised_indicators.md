# A sweep took escaped or spaced indicators for text

**How it showed.** `http:\/\/evil.example\/a`, `evil dot example`, `203 .0 .113 .9`, full-width digits and `203.0.113.[1-20]` were searched for letter for letter, and gave an all-clear.

**Cause.** The finder of indicators undid only defanging.

**Fix.** It undoes these too (`sweep/disguises.rs`), and the text is still searched for as written. A range in brackets is reported, and `.0` beside `.255` is read as a block.

**Test.** `an_indicator_is_read_through_escapes_spaces_and_wide_letters` and `a_block_given_by_its_first_and_last_address_is_searched_whole` in `crates/query/tests/query/published.rs`.

**Later.** Other ranges, in two columns or joined by `to`, are now [searched whole or reported](sweep_takes_range_for_its_ends.md).
