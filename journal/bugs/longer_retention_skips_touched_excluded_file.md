# A longer retention does not bring back an excluded file that was touched

**Found by** the tester of the fixes to alert IDs and files (a model).

**How it showed.** After `touch` or `cp -a`, the file's expired lines stay away, and answers are complete.

**Cause.** [The fix for excluded files](longer_retention_skips_excluded_files.md) asks for the version by its tag.

**Fix.** None yet. The present version could be read, and taken if its text has the entry's mark.

**Test.** `known_issue_longer_retention_skips_a_touched_excluded_file`, which is expected to fail.
