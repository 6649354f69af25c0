# A sweep of 100,000 URLs took over 4 GB

**How it showed.** It did so over ten lines of logs, mostly in workers.

**Cause.** Each worker, hedges included, built the indicators, a plan for each, a copy of those plans and a matcher, and nothing limited how many did
so at once.

**Fix.** The plans are borrowed. A slice of a large sweep waits for the workers' budget, at twelve times the size of its job.

**Test.** `a_sweep_of_long_urls_is_held_by_only_as_many_workers_as_the_budget_allows` in `crates/search/tests/cluster/bounds.rs`.

**Also.** The node reckoned a sweep at four times its text, while a URL then took ten, and held nothing for a list that waited to be read. Both are now
charged (`a_sweep_holds_as_much_of_the_budget_as_its_urls_take`).
