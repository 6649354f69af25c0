# An unrelated file hid the loss of a waiting one

**Found by** a tester of the earlier fixes, a model.

**Showed.** `app.log` was deleted while it waited beside its older generation `app.log.1`. The answer was complete, with none of its lines. So it was for
`export.7` beside `export.8` in a bucket, and for a file whose inode went to a longer one.

**Cause.** A rotated name, the next number or the same inode made a file the heir of another, whatever it held.

**Fix.** Those guesses are gone. A local file has an heir if a file that listings find starts with its text, and is no older or has its inode. The start is now
noted for old files too, the 1,000 newest of each page of 5,000; only the others still go by inode, name and date. An object has an heir if another has its ETag and size,
or its key with a compression's ending.

**Tests.** `no_name_or_inode_makes_a_file_with_other_lines_the_heir_of_a_deleted_one` and `a_deleted_object_is_a_gap_unless_another_has_its_bytes_or_is_its_compressed_form`
in `indexer/tests/indexing/vanishing.rs`. The same tester's false gaps for a link and an archived file had been mended by [the search of the folders](moved_log_taken_for_lost.md).

**Cost.** A short read for up to a fifth of a large local backfill's files at each listing, and four HEADs for a lost object. A waiting object that is deleted after a longer or
compressed form of it was uploaded under a rotated name is now a gap until it is dismissed.
