# Indexing again never ended if a log had become a device, or an excluded link was deleted

**Found by** a tester of the operator's tools, a model.

**Showed.** After `ln -sf /dev/null app.log`, or with a pipe in the log's place, `status --wait` never returned. With the pipe, searches that needed the log hung too.
Nor did it return once a second name of a log was excluded and deleted.

**Cause.** The directory store took a device for a file, and opened pipes. An excluded link is never listed, so nothing ended its being due.

**Fix.** What is no plain file is missing from a directory store. An excluded link is kept as it is.

**Test.** `indexing_again_ends_though_a_log_is_no_file_any_more_or_an_excluded_link_is_deleted` in `indexer/tests/indexing/splitting.rs`.

**Cost.** One `stat` more for each read from a directory, the index's too. It was not measured.
