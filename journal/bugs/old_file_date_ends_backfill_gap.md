# While local logs with a very old file date are unread, a search of recent times is complete without them

**Found by** a tester (a model).

**How it showed.** Local logs of today carry the date 1980, as files unpacked from some archives do. While they are still unread after `source add`, a search of the last hours finds nothing and says "complete". That breaks P131, by which the gap reaches to 26 hours after they landed. In the control they have today's date.

**Cause**, as far as it was traced by reading the code of 0.5.0: indexer/src/discovery/baseline.rs:list_all uses version.written_by(), which is the mtime (model/src/version.rs:144), though ListedFile::landed_by is at hand.

**It stands.** No fix has been tried.

**Test.** `known_issue_old_file_date_ends_backfill_gap`, which is expected to fail.
