# `where` mixed two readings of one field

**Found by** a tester (a model).

**Showed.** The difference of two lengths of one URL was above 0 for any URL with a `%20`.

**Cause.** A reading was chosen for each input apart, also where two came from one field.

**Fix.** A run through the steps keeps to one reading of each field, however its name is spelt. See [the decision](../steps-and-readings.md).

**Test.** `pipelines_model.rs` in `query/tests/query`, and `a_pass_keeps_to_one_reading_of_a_field_however_it_is_spelt`.
