# A long number in Sigma matched its neighbours

**Found by** the tester of clients (a model).

**Showed.** An unquoted value of 40 digits matched one with another last digit.

**Cause.** Numbers keep 38 digits.

**Fix.** A value with more is text.

**Test.** `a_number_too_long_to_be_exact_is_text` in `rules/tests/rules/modifiers.rs`.
