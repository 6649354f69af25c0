# A very slow upload can be historical

**Showed.** By reading: one that began before a large source was added, and is found by a full listing, pages nobody.

**Cause.** S3 dates an object by the start of its upload, and such a source has only a date to go by.

**Fix.** None. The margins are 15 minutes, and a day for an upload in parts. No listing shows when an object landed, and
wider margins page for more old files.

**Test.** `known_issue_slow_upload_is_historical` in `indexer/src/discovery/baseline.rs`.

**Why it stands.** An object that landed just after `source add` returned and one that landed just before can have the same key, date and ETag.
Only a listing of that key before the return tells them apart, and a source of 730 million keys takes 810,000 requests to list. S3 lists
uploads in parts that are under way, but not single ones.
