# While local logs with a very old file date are unread, a search of recent times is complete without them

**Found by** a tester (a model).

**How it showed.** Local logs of today carry the date 1980, as files unpacked from some archives do. While they are still unread after `source add`, a search of the last hours finds nothing and says "complete". That breaks P131, by which the gap reaches to 26 hours after they landed. In the control they have today's date.

**Cause.** The backfill's gap ended by the files' modification times, which anybody can set.

**Fix.** For a local file it also goes by when the file landed, which the listing already knows.

**Test.** `the_gap_reaches_to_when_local_files_landed_whatever_their_dates`.
