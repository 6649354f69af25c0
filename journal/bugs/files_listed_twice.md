# A changed file was listed twice

**Showed.** `/files` had it as pending and as indexed.

**Cause.** The queue and the ledger were listed one after the other.

**Fix.** It has one row: pending, unless the ledger holds that very version.

**Test.** `a_file_that_waits_in_a_new_version_is_listed_once` in `cli/tests/end_to_end/ledger.rs`.
