# A resumed transfer doubled the record that it was cut in

**Found by** the tester of changing files (a model).

**Showed.** Half of it was saved as a new line, and the whole then paged again.

**Cause.** The rule for that compared the commits of the file and of its rest, but a rest keeps its old text's commit, so it never held.

**Fix.** It holds if the file ended in half a record, and the rest of its log has that record. A record that began in the old bytes and has gone on is compared too. Half a line without a time of its own is still a record meanwhile.

**Test.** `the_record_that_a_transfer_was_cut_in_is_shown_once_when_it_is_resumed` in `indexer/tests/histories/rewrites.rs`.
