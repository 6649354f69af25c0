# A day is taken for a year of two digits

**Showed.** Day-first `26/05/25` in a file of June 2026 was dated 2026, unmarked.

**Cause.** Whichever reading lay within 60 days of the file was sure.

**Fix.** A year that stands last in the file's first date stays last. Otherwise year first is a guess while year last is within ten years, so Spark's lines of some days are now marked although they are right.

**Test.** `a_short_year_stays_last_in_a_file_that_starts_so`.
