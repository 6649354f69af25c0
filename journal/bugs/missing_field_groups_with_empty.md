# A missing field counted with an empty one

**Showed.** To a tester of counting, a model. A line with `"user":""` and one with no `user` met `count by user | where count >= 2`. A search gives two groups of one.

**Cause.** Both had the empty text as their key.

**Fix.** An empty value has a key of its own. Alerts store that key, since a rebuild takes its mutes from them, and show it as empty.

**Test.** `a_missing_field_and_an_empty_one_are_two_groups`, in `alerts/tests/alerts/counting/cases.rs`.

**Cost.** In windows that 698e884 left open, matches with an empty value stay in the group of the missing field.
