# A skipped version of an export whose framing changes is a false gap

**Found by** the tester of changing files (a model). It is a regression of [judging a waiting file by its lines](../fate-of-waiting-files.md).

**How it shows.** An export with a key after its list, a count or a dated banner, rewritten every 0.3 s, left 23 to 31 failed files in 25 s, with all its records shown. At one rewrite in 3 s it left none.

**Cause.** The first and last lines are always sampled, and here they are no records.

**Fix.** None has been tried. Sampling with the source's own reader would tell records from framing.

**Test.** `known_issue_the_framing_of_an_export_is_no_line`.

**Cost.** None.
