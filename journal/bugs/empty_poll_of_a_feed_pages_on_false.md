# An empty poll of a feed paged on `false`

**Found by** a tester (a model).

**Showed.** After TAXII's `{"more":false}` was appended to a watched list, every line with `false` alerted. 0.5.0 did the same.

**Cause.** The envelope was read as a row, whose first value is its key.

**Fix.** A document is no row if it starts with a truth value, or if it is the whole file and has an empty list under a key such as `data`, as `{"status":"ok","data":[]}` does.

**Test.** `an_answer_with_nothing_new_adds_nothing` in `lists/tests/stored_lists/formats.rs`.
