# A misspelt key made a filter excuse lines from every rule

**Found by** the tester of clients (a model).

**Showed.** With `rules: any` and `Product: windows`, the filter held for all logs. With `expire`, it never ended.

**Cause.** Unknown keys of a filter, and of any `logsource`, were ignored.

**Fix.** A filter's keys are checked as a native rule's are, and so is the `logsource` of both. Saved rules go on as they are. A Sigma rule keeps its own keys, where a slip only widens what alerts.

**Test.** `a_slip_that_would_widen_a_filter_or_leave_out_a_source_is_refused_unless_it_was_saved`.

**Cost.** A filter's own keys must start with `x-` when it is next saved.
