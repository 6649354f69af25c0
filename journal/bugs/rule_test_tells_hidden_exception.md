# A rule test can tell a limited author a value of an exception that they may not see

**Found by** a tester (a model).

**How it showed.** An exception is made from an alert of one source. An author who is limited to another cannot see it, but one rule test with a sample of 762 addresses leaves out just the excepted one, and so tells her a value from a line that she may not read (P73; internals/access.md, "Tokens limited to sources"). Control: a filter that is hidden because it names the other source's rule leaves her test alone.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/rule_scope.rs:26 under_drafts keeps the exceptions that `visible` hides.

**Fix.** A test or a backtest of drafts runs under just the rules that the caller can list. One function decides both.

**Test.** `an_exception_shows_a_limited_token_nothing_of_another_sources_line` in `cli/tests/operation/triage.rs`.
