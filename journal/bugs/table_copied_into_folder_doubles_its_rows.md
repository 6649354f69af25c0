# A Parquet table that is copied into a directory doubles rows if its compaction starts with a part that is dated after it

**Found by** a tester (a model).

**How it showed.** Three files are dated part, compaction, part, and the compaction's first row is in the later part. In a directory all rows are shown twice. In a bucket they are not.

**Cause.** By reading: two local files that open alike are rivals, so the job leaves the later part out. [The step that finds such a compaction](copied_table_doubles_its_rows.md) needs both in one job.

**It stands.** No fix has been tried.

**Test.** `known_issue_so_does_such_a_compaction_in_a_directory`, which is expected to fail.
