# A field that an inner group lacked was a value to the outer rule

**Showed.** To a tester of fixes, a model. `value_count` of `user` over a rule grouped by `k, user` counted "no user" as a user.

**Cause.** The outer rule read the inner group's key as it is stored.

**Fix.** The key is turned back into values, and tallied as a line's are.

**Test.** `a_field_that_an_inner_group_lacks_is_no_value`, in `alerts/tests/alerts/counting/cases.rs`.
