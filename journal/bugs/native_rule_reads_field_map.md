# A search saved as a rule missed its own lines

**Showed.** On a source that maps `user`, the rule `user=ann` read the mapped field, and the search did not.

**Cause.** The field map applied to every rule with no log source.

**Fix.** A native rule with no `logsource` reads fields as written, for matching, grouping and backtests.

**Test.** `a_native_rule_reads_fields_as_its_search_does_whatever_the_field_map`, in `crates/rules/tests/rules/counting.rs`.

**Also.** Reading both names was rejected, since the rule would then still differ from its search.
