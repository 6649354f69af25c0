# A hole of zeros failed a file

**Showed.** Over 32 MiB of zeros, as copytruncate leaves, counted as one record that is too long.

**Cause.** Zeros were trimmed only once the line's end was found.

**Fix.** The framer passes over runs of zeros as they come, and 64 in a row end a line.

**Test.** `a_hole_of_zeros_is_no_record` in `records/tests/reading/own_records.rs`.
