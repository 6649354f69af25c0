# The gap of a failed or cut file ended before its lines

**How it showed.** Lines in a local time east of Greenwich are dated hours after their file. A search of just that time was
complete.

**Cause.** The gap ended when the file landed.

**Fix.** It ends 26 hours later. The promise check and two tests held the old bound, and hold the new one as tightly.

**Test.** `the_gap_of_a_failed_or_cut_file_ends_26_hours_after_it_landed` in `crates/cli/tests/end_to_end/ledger.rs`.
