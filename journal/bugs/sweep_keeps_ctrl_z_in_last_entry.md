# A control character hid an entry of a sweep

**Found by** the tester of clients (a model).

**Showed.** The last entry of a list that Windows' `copy` had joined had a false count of 0.

**Cause.** The Ctrl-Z was part of its text.

**Fix.** Control characters are trimmed from each line and entry. One inside an entry stays, and the parts are doubts. Reading them as line ends would have broken rows.

**Test.** `a_control_character_hides_no_entry` in `query/tests/query/columns.rs`.
