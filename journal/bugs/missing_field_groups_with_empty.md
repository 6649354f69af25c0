# A missing field counted with an empty one

**Showed.** To a tester of counting, a model. A line with `"user":""` and one with no `user` met `count by user | where count >= 2`. A search gives two groups of one.

**Cause.** Both had the empty text as their key.

**Fix.** An empty value has a key of its own. Alerts store that key, since a rebuild takes its mutes from them, and show it as empty.

**Test.** `a_missing_field_and_an_empty_one_are_two_groups`, in `alerts/tests/alerts/counting/cases.rs`.

**Cost.** The windows of earlier versions have one key for both: see [upgrade_split_the_empty_group.md](upgrade_split_the_empty_group.md).
