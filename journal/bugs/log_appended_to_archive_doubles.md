# A log that was appended to an archive doubled

**Found by** the tester of clients (a model).

**How it showed.** `cat app.log >> archive.log; : > app.log` doubled every line from the second time on.

**Cause.** Texts of other names were found only by a file's start.

**Fix.** They are also looked up by the start of what a local file has just gained. It waits up to 30 s for that log to be emptied.

**Test.** `a_log_that_is_appended_to_an_archive_and_emptied_alerts_once` in `indexer/tests/histories/relatives.rs`.

**Cost.** One more pass over a local log, and one lookup, each time that it grows.
