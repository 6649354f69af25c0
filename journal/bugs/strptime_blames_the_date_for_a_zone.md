# `strptime` blamed the date for a zone

**Found by** a tester (a model).

**Showed.** A format with `%Z` was refused because it "needs a whole date".

**Cause.** All formats that cannot be read had one message.

**Fix.** The refusal names `%Z`. Beside that, `%z` now reads `Z` and `+02:00`, where it gave null.

**Test.** `strptime_reads_each_spelling_of_an_offset_and_says_why_it_reads_no_abbreviation` in `query/tests/query/computed.rs`.
