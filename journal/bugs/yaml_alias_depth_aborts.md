# Nested YAML aliases aborted a node

**Showed.** A backtest of 14 KB overflowed the stack.

**Cause.** Depth was counted as written, and an alias brings its own.

**Fix.** An alias's depth is added to that of its place.

**Test.** `depth_is_counted_through_aliases_in_new_and_saved_rules` in `rules/tests/rules/limits.rs`.
