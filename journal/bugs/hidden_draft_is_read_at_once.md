# A hidden draft of a compressed log was read at once

**Found by** a tester of the earlier fixes, a model.

**Showed.** `gzip <app.log.1 >.app.log.1.gz`, and then a rename, gave 20 alerts for 10 lines and a lasting gap. A program named `.a.out` made every answer partial.

**Cause.** Any dot name that could be a rotated one was spared the wait of 30 s, with no sign that there was a hidden log to rotate.

**Fix.** It is spared only if its log is there and is read, or was read by this discoverer. A draft is compared by its text, also with the plain file that it may be
compressed from, and a dot file in a binary format is no log.

A draft that stalled for over 30 s was also shown beside its retry. The retry now continues it, as after a rename. If the draft outlasts the
final file, it is read once more.

**Tests.** `a_stalled_draft_that_was_read_gives_way_to_its_retry` and `a_hidden_draft_of_a_compressed_or_rotated_log_is_not_read_and_nor_is_a_program` in `indexer/tests/indexing/finding.rs`.

**Cost.** If discovery restarts just as a hidden log is compressed and removed, answers that need it are partial for up to 30 s.

**A later find.** rsync's `.app.log.6E9cA1` from before `source add`, with more than `app.log`, doubled the lines that they share. Discovery knew that form of name, but the comparison did not,
so the two were unrelated files that say the same. It is now a draft there too, if the ending has the six characters of `mkstemp`. Any ending would have made a draft of `.app.log.1`.
`a_dead_transfer_that_has_more_than_its_file_shows_each_line_once` in `hidden.rs` showed it.
