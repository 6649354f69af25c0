# An expired exception still keeps its rule from being given a `schedule`

**Found by** a tester (a model).

**How it showed.** An exception that was made from an alert has expired. It still makes `rule sync` refuse the whole folder once that rule is given a `schedule`, until someone removes it by hand (P142: an exception holds until its end; P143). The control is the same sync for a rule that never had one.

**Cause**, as far as it was traced by reading the code of 0.5.0: rules/src/link.rs link_filter refuses a filter of a scheduled rule or correlation, and book/sync.rs:137 drops exceptions only with a removed rule.

**It stands.** No fix has been tried.

**Test.** `known_issue_expired_exception_blocks_edit`, which is expected to fail.
