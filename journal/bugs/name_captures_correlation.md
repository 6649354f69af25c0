# A new rule took over a correlation's input

**Showed.** A rule whose ID was another's name was saved without a word, and the correlation counted it from then on.

**Cause.** A reference was looked up by ID first, and by name only if that failed.

**Fix.** A reference that fits two rules is an error, so the save that would cause it is refused.

**Test.** `a_new_rule_cannot_take_the_place_of_one_that_a_correlation_names`, in `crates/alerts/tests/alerts/counting/cases.rs`.

**Also.** A saved correlation that is already ambiguous now shows as broken.
