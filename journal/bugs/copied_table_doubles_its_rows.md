# A Parquet table that is copied in the order of its names shows its compacted rows twice

**Found by** a tester (a model).

**How it showed.** A table keeps two Parquet files beside their compaction. It is copied into a bucket in the order of its names, which dates the compacted file between its parts. Rows are then shown, counted and alerted twice in a complete answer. Breaks the brief's second and fourth promises. Control: the parts are copied first.

**Cause.** A compacted file took its rows only if the files that were saved before it had them all. Dated between its parts, it had rows of its own, and the later parts then looked like another writer's.

**Fix.** The evidence counts parts on both sides. A file takes its saved parts' rows if unread files beside it have exactly its other rows. Each of those is then a copy, since it and the other parts have exactly that file's rows. A job also compares a file that proves to have the first row of a later, smaller one.

Reading old files by size would have been simpler, but it doubles a table that was rewritten into files of like sizes, as clustering does.

**What is left.** A compacted file whose first row is in a later part of another job is not compared.

**Test.** The table `copied` in `tables.rs`, and `so_does_a_compaction_that_starts_with_a_part_which_is_dated_after_it`.

**Cost.** A file that has all of a saved one and more reads up to 64 unread neighbours.
