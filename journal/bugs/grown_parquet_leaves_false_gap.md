# A Parquet object that had only grown left a false gap

**Found by** CI.

**How it showed.** `the_promises_hold_under_faults` had a lasting failed file for a skipped version, though all its rows were shown.

**Cause.** A successor that was shorter was taken to lack lines. The check changes the codec with the count of rows, so its Parquet often shrinks as it grows. The first guess, that Parquet's bytes have no lines, was wrong: its rows were sampled all along. gzip and zstd shrink too. Of 20,000 logs like the check's that gained one to three lines, 232 got shorter under zstd, by up to 16 bytes, and 40 under gzip, by up to 3.

**Fix.** A stopgap for keys that end in `.parquet` is gone. The size of a successor that starts as Parquet has no say. A compressed one may be shorter by a block's tables: 256 bytes, and at most an eighth.

**Test.** `parquet_that_gains_rows_and_shrinks_is_no_gap_under_any_name`, `parquet_that_loses_a_row_while_it_is_held_up_is_a_gap` and `a_compressed_object_may_have_grown_if_it_is_a_few_bytes_shorter_but_not_if_many`.

**Cost.** One small read for each skipped version that was not seen. [The miss of those](compressed_object_replaced_by_longer_one.md) now takes in such shorter successors.
