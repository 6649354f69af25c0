# A copied file that is denied during an upgrade never gets its misdated lines back

**Found by** a tester of the fixes (a model).

**How it showed.** Answers were complete with 5 lines of 10, also once the file could be read again. Only `source reindex` brought them back.

**Cause.** By reading only: the file is read from its copy, without the rows that had expired. Its entry then has today's reading, so nothing reads it again, and [the gap](misdated_lines_expire_in_silence.md) ends.

**Fix.** None was tried, for lack of time. Such a file should be kept, with a gap, until it can be fetched.

**Test.** None.

**Cost.** None yet.
