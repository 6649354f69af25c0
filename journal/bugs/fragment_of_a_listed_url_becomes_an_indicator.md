# The fragment of a URL became an indicator

**Found by** a tester (a model).

**Showed.** A victim's address after `#` alerted.

**Cause.** The guesser split a URL where an indicator followed.

**Fix.** A word that is one indicator is never split. [The design](../lists-read-as-what-they-are.md) has the rule.

**Test.** `a_table_has_one_header_and_every_other_record_is_a_row` in `lists/tests/stored_lists/formats.rs`.
