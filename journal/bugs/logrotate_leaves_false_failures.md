# Plain logrotate left files that were "deleted before they were read"

**Found by** a tester of the fixes, a model, with real logrotate on 60 logs. Every line was indexed, yet up to 60 files failed and every answer was partial.

**Cause.** Both came with [the removal of guesses by name](neighbour_hides_lost_file.md).
logrotate renames the oldest generation before it deletes it, and only the entry of the last name was asked whether it had been read.
With `copytruncate` and `compress`, the passing copy has the rotation's date and its compressed form the log's, which is earlier. An heir had to be no older.

**Fix.** A local version is not lost if any entry of its source has read it: the same inode, date and size. A file that has a waiting one's name in compressed form,
and starts with its text, is its heir whatever its date.

**Tests.** `an_indexed_log_that_is_renamed_and_then_deleted_is_lost_only_if_it_has_grown` and
`a_waiting_copy_is_no_gap_if_its_compressed_form_has_its_lines_and_an_earlier_date` in `indexer/tests/indexing/vanishing.rs`.

**Cost.** One walk of the source's ledger for a batch of local files that are gone and have no heir.
