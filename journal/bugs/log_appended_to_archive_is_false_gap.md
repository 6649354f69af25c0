# A pending log that is appended to its archive stays a gap

**Found by** the tester of the fixes to discovery (a model).

**How it showed.** All its lines are indexed from the archive, and answers stay partial.

**Cause.** An ousted log's heir must start with its first 4 KiB. That is new with the gap for logs that rotation drops.

**Fix.** It is looked for by [the lines that were seen of it](../fate-of-waiting-files.md), anywhere in a file of any name, before the gap is recorded and after.
At first any later generation by name could vouch for it, and an older test showed that this takes in an earlier log that says the same.

**Test.** `a_waiting_log_that_is_appended_to_an_archive_is_no_gap` and `a_gap_ends_once_all_its_lines_are_read_in_any_file`.

**Cost.** The archive is read as far as those lines.
