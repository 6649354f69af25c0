# A compressed download in parts left false gaps

**Found by** another developer (a model), with an older tester's script. It was a regression of [judging a waiting file by its lines](../fate-of-waiting-files.md).

**How it showed.** `aws s3 sync` of four large gzip files left five failed files, though every line was indexed.

**Cause.** The first look inflated a hole's zeros, or took the compressed bytes behind a leading hole for text. No file ever has such lines.

**Fix.** A compressed file is sampled only up to its first hole. One that starts with a hole is sampled only if it ends in text.

**Test.** `a_compressed_download_with_a_hole_shows_only_lines_that_the_whole_file_has`.

**Cost.** The start of a compressed file is read twice.
