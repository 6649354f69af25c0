# Disabling a rule just after a restart drops a verdict that was due

**Found by** the tester of the fixes to counting (a model).

**How it showed.** In a backlog, an `lt` verdict that had been due for over a minute never came.

**Cause.** Not traced.

**Fix.** None yet.

**Test.** None.
