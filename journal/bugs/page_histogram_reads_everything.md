# One deleted file made the histogram read a whole source

**Showed.** With one file deleted, a search for `*` read every line of the source unasked. Over the scan limit it showed a refusal, and no count.
A file that no listing had missed yet was counted with no hatching.

**Cause.** To find deleted files the histogram read all matching lines, however many, and only if `status` knew of such a file.

**Fix.** It counts from the index first. It then reads the lines if there are at most 2,000, or 100,000 where files are known to be gone.
Otherwise, or if that is refused, it keeps the index's count and says that this may hold deleted files. So a search with 201 to 2,000 matches
now reads them all. A larger count is hatched at the times of the source's gone files, which `GET /files` now gives. Until a listing has missed a file,
only reading shows it, and a larger count is that of the index.

**Test.** `counts.test.js`.

**Found after the fix.** With over 10,000 deleted files the whole range was hatched, also for a source that keeps copies and has lost nothing. If none of those listed
is unreadable, only the label now says that some lines may be in deleted files. The test is "deleted files that the index has copies of are not hatched, however many".
