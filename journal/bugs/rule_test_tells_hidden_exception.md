# A rule test can tell a limited author a value of an exception that they may not see

**Found by** a tester (a model).

**How it showed.** An exception is made from an alert of one source. An author who is limited to another cannot see it, but one rule test with a sample of 762 addresses leaves out just the excepted one, and so tells her a value from a line that she may not read (P73; internals/access.md, "Tokens limited to sources"). Control: a filter that is hidden because it names the other source's rule leaves her test alone.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/rule_scope.rs:26 under_drafts keeps the exceptions that `visible` hides.

**It stands.** No fix has been tried.

**Test.** `known_issue_rule_test_tells_hidden_exception`, which is expected to fail.
