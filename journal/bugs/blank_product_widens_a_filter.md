# An empty `product:` made a filter hold for all logs

**Found by** the tester of clients (a model).

**Showed.** With `rules: any`, such a filter was saved, and excused lines from every rule.

**Cause.** A key without a value counts as absent.

**Fix.** A filter is refused if its `logsource`, a part of that, `expires` or `enabled` is blank. Saved ones go on as they are.

**Test.** `a_slip_that_would_widen_a_filter_or_leave_out_a_source_is_refused_unless_it_was_saved`.

**Cost.** Such a filter must be mended when it is next saved.
