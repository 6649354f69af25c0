# A saved rule aborted every start

**Showed.** A rule nested just shallowly enough to be saved overflowed the stack whenever the rules were loaded.

**Cause.** As for [new rules](yaml_alias_depth_aborts.md), on a thread with less stack.

**Fix.** The same check, which saved rules pass through too. Such a rule shows as broken, and can be removed.

**Test.** `depth_is_counted_through_aliases_in_new_and_saved_rules` in `rules/tests/rules/limits.rs`.
