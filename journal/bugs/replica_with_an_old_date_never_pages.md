# In a source that takes over 10 s to list, a new replica with an old date does not page, and past the retention is never read

**Found by** a tester (a model).

**How it showed.** A source takes over ten seconds to list. Two replicas with their originals' dates land after `source add` has returned, before the first listing reaches their keys. One's match is historical and pages nobody. The other is past the retention by its date, so its fresh line is never read, and the hunt is complete. Breaks P38. Control: a quick listing.

**Cause.** `source add` gave up its list of files after ten seconds, however few they were, and went by dates.

**Fix.** A source of up to 50,000 files, which S3 lists in that time, is listed to its end however slow its store is.

**What is left.** A larger one still goes by dates, since `source add` would otherwise take hours. There, an old file and a replica that lands before the first listing reaches its key show the same key, size and date: `in_a_large_bucket_a_slow_upload_passes_for_an_old_file_unless_it_is_dated_after_live_from`.

**Test.** `a_small_source_is_known_file_by_file_however_slowly_it_lists`.

**Cost.** `source add` waits for up to 50 pages of a slow store.
