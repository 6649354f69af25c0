# A split silenced a rule that named its source in the query

**Found by** a tester (a model).

**Showed.** `@source=aws-other` no longer found the files that had been given a source of their own.

**Cause.** Each reader of a source's name followed `split_from` by itself, and this one did not.

**Fix.** `Source::names` gives the names that mean a source. A test of `@source` passes if one of them does.

**Test.** `each_kind_gets_a_source_which_takes_in_new_accounts_and_no_other_kind` in `cli/tests/end_to_end/organisation.rs`.
