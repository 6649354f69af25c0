# A new file with an old date was taken for history during a backfill

**Found by** the reviewer of known issues, and the second reader of changed tests (models).

**How it showed.** In a source too large to list at `source add`, it paged nobody. If its date was past the retention it was never read, and answers were complete.

**Cause.** That a listing had lacked a file was known only in the discoverer's memory, and only once all of its range had found room in the queue.
[The mark of the backfill's end](slow_store_clock_skips_new_files.md) came a tick after the last file, so a kill could fall between them.

**Fix.** Each page of the first listing is [recorded in the ledger](../census.md) before anything is done with its files. What that record lacks is new.

**Test.** In `indexer/tests/indexing`: `a_slow_upload_that_ends_during_a_restart_in_the_backfill_pages`, `misdated_objects_that_land_during_a_restart_in_the_backfill_page` and
`exactly_what_the_first_listing_lacked_pages_under_other_pages_and_globs`. `misdated_object_of_a_large_source_pages_after_a_restart` no longer waits for the mark.

**What is left.** A file that lands between `source add` and the first listing of its key [looks like](slow_upload_is_historical.md) one that was there:
`an_old_object_and_a_slow_request_that_ends_before_the_first_listing_page_only_with_live_from` has both histories.

**Cost.** About 10 bytes of ledger for each key of the first listing, excluded ones too, and a commit for each page of it, which the next page of that range waits for.
