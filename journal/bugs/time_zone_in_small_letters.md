# A zone in small letters was dropped

**Showed.** `pst` and `america/los_angeles` were read as UTC.

**Cause.** Names were compared in one case.

**Fix.** Any case counts in a value. In free text it counts where no message can be meant, and is otherwise a guess.

**Test.** `a_zone_counts_however_it_is_stated` in `records/tests/reading/times.rs`, and
`an_unknown_zone_is_a_guess_and_a_word_is_no_zone` in `records/tests/reading/times.rs`.
