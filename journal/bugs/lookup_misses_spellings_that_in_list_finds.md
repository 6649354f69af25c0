# `lookup` missed spellings that `in list` found

**Found by** a tester (a model).

**Showed.** It gave null for an address with a bare port, a combining accent and `1.3.6.1.4`.

**Cause.** It chose one key for each value.

**Fix.** It tries each key that the value may be, the most exact first. [The design](../lists-read-as-what-they-are.md) has the rule.

**Test.** `lookup_finds_a_row_for_just_the_values_that_are_in_the_list` in `lists/tests/stored_lists/keys.rs`.
