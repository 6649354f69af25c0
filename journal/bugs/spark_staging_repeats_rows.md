# An object was shown once for each key that it passed through

**Found by** the tester of formats (a model).

**Showed.** Rows that Spark moved out of `_temporary/` were shown and paged three times.

**Cause.** Two objects under unrelated keys were always two deliveries, even if the first was gone.

**Fix.** An object takes a whole text of two times that has left any key. While the other is still there it waits 30 s, since a move is a copy and then a deletion. No folder is left out by name.

**Test.** `an_object_takes_the_lines_of_one_that_has_left_any_key` in `indexer/tests/histories/relatives.rs`.
