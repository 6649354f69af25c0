# A log with a header was doubled once more than 16 generations were kept

**Showed.** With numbered rotation of a CSV log, the compressed or copied file was taken for a new one. Its lines alerted again, and the
old entry stayed beside it, so answers were partial for good.

**Cause.** A rotated file found its stream by its log's name and first line, and a clue leads to the 16 streams that were published last.
All generations of a table have one first line, and each rotation renames them all, which pushed out the one that was needed.

**Fix.** It also looks under the names that it can have had last, and by a clue of its first 4 KiB.

**Test.** `a_log_with_a_header_is_followed_however_many_generations_are_kept` in `indexer/tests/indexing/streams.rs`. The model never has
that many generations.

With the real logrotate on three nodes, 24 rotations in nine styles and three formats, 6 of 27 sources were wrong before, and none after.
