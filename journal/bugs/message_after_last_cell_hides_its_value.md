# A message after the last pair hid its value

**Found by** the tester of the fixes to files and reading (a model).

**How it showed.** `user=bob` missed `req=17|src=10.0.0.1|user=bob - Password changed`.

**Cause.** The [fix for values between bars](value_between_bars_is_cut.md) ran the last cell to the line's end.

**Fix.** Every pair has both spellings. At first only the last had, and the next tester (a model) broke that with a remark in a middle cell.

**Test.** `a_message_after_the_last_of_barred_pairs_does_not_hide_its_value` in `crates/cli/tests/end_to_end/organisation.rs`. It has the input of the tester's script, which was seen to fail.
