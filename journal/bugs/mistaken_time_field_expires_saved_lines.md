# A mistaken time field made a sliding log's saved lines expire

**Found by** the tester of the operator's tools (a model).

**How it showed.** With a retention, and with no reindex, five of a log's saved lines were lost for good after two more overwrites.

**Cause.** A new version is read whole with the present settings, and takes over the saved lines at their new times. Those were past the retention, so the next overwrite did not keep them.

**Fix.** If that would happen to lines that have times of their own, the version is read with the settings that they were read with, until `source reindex` orders otherwise. Keeping expired lines at the next overwrite would be too late, since merges may have dropped them.

**Test.** `a_mistaken_time_field_does_not_make_a_sliding_logs_saved_lines_expire` in `indexer/tests/indexing/rereading.rs`.
