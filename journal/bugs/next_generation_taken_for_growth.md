# A truncated log's next generation is taken for its growth

**Found by** the promise check, run by a model.

**How it showed.** Under `copytruncate` and a slow store, the first lines of a generation stayed under `app.log` beside the rotated file that had them, and alerted twice.

**Cause.** A batch traces a log once, and opens it anew for each read. The same file with a greater size passed for growth, so the next generation's lines were committed with the
first line and clues of the one before, and no rotated file could find them.

**Fix.** If a file has grown by the end of a read, `pipeline/local/file.rs` also requires that it begins with the 4 KiB that were traced. Otherwise it has changed, and is traced again.

**Cost.** Those 4 KiB are read again.

**Test.** `the_next_generation_of_a_log_is_not_taken_for_its_growth` in that file.
