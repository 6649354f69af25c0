# A backtest hung a node

**Showed.** Seven levels of 30 correlations left a node answering nothing, even after the reader had left.

**Cause.** The rules under a correlation were found by visiting every path, on the threads that serve.

**Fix.** Each rule is visited once. Loading and planning run off those threads, two at a time, for at most 10,000 drafts, and
the searches' filters are charged to the memory for searches before they are built.

**Test.** `a_rule_under_many_paths_is_visited_once` in `rules/tests/rules/limits.rs`, which did not end without the fix. The two
limits are shown in `cli/tests/end_to_end/rule_limits.rs`.

**What went wrong.** The limit on drafts also refused a local `spoor rule test` of a large folder, which troubles no node. It no
longer does.
