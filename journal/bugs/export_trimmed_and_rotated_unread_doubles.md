# An export that was trimmed and rotated unread showed its lines twice

**Found by** a tester (a model).

**How it showed.** Twelve dated lines of JSON showed and paged as 20, in a complete answer.

**Cause.** The rotated object was indexed before its key's kept versions, and the untrimmed version starts otherwise.

**Fix.** The same order as for [a moved log](object_moved_after_last_growth_doubles.md).

**Test.** The script `export_trimmed_and_rotated_unread_doubles`. That order's test has no trimmed version.
