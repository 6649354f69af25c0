# A Sigma `re` missed requests in IIS logs

**Showed.** `cs-uri-query|re: '/t\.aspx\?cmd='` fired on an Apache line and not on the same request in an IIS log.

**Cause.** The expression saw the path and the query each alone, and cannot be cut in two as a pattern is.

**Fix.** The matcher has a test that joins them, as written and decoded (`query/src/matcher/split_url.rs`). The index cannot
prune by it, so a backtest of such a rule scans those logs.

**Test.** `a_web_rule_reads_a_request_alike_in_each_format` in `rules/tests/rules/misses.rs`.
