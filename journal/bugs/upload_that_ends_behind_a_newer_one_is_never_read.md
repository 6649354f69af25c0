# An upload that ended behind a newer one was never read

**Found by** a tester (a model).

**How it showed.** S3 filed a slow multipart upload behind a version that had been read. It left no line, alert or gap.

**Cause.** Versions were owed only down to the last one that was read.

**Fix.** A version behind that one is owed unless a clue says that it has been judged. See [the design](../owed-versions.md).

**Test.** `judging_the_oldest_that_is_owed_reads_all_bytes_and_no_upload_twice`.

**Cost.** The present version is read again afterwards.
