# `* | fields f` was complete over undecoded values

**Found by** the tester of clients and answers (a model).

**Showed.** Such a value may hold the field, yet the answer had no gap.

**Cause.** It was taken for a search that shows lines as they are.

**Fix.** Only one that reads no field is.

**Test.** `chosen_fields_are_partial_over_values_that_could_not_be_decoded` in `cli/tests/end_to_end/answers.rs`.
