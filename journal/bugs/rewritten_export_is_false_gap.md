# A skipped version of an export whose framing changes is a false gap

**Found by** the tester of changing files (a model). It is a regression of [judging a waiting file by its lines](../fate-of-waiting-files.md).

**How it shows.** An export with a key after its list, a count or a dated banner, rewritten every 0.3 s, left 23 to 31 failed files in 25 s, with all its records shown. At one rewrite in 3 s it left none.

**Cause.** The first and last lines are always sampled, and here they are no records.

**Fix.** What follows a list is no longer part of its last record, which mends a key that stays the same. **A count or a banner that changes stands.** Leaving out the text around a list would lose the user of `{"user":"ann","items":[{…}]}` silently. Sampling with the source's own reader would tell records from framing, and has not been tried.

**Test.** `a_key_after_a_list_is_no_part_of_its_last_record` and `known_issue_the_framing_of_an_export_is_no_line`.

**Cost.** None.
