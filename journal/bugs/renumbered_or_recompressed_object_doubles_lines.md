# A renumbered or recompressed object doubled

**Found by** the tester of changing files (a model).

**Showed.** `app.1.log.gz` became `app.2.log.gz`, or `x.gz` became `x.zst`, and paged again.

**Cause.** Neither old key was among the guessed ones.

**Fix.** As for [uploaded rotations](uploaded_rotation_doubles_lines.md).

**Test.** `an_object_takes_the_lines_of_one_that_has_left_any_key` in `indexer/tests/histories/relatives.rs`.
