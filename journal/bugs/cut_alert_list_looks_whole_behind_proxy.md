# A list that failed looked whole behind a proxy

**Found by** the tester of clients and answers (a model).

**Showed.** Behind nginx, `spoor alerts` printed none of 10,000 alerts and exited with 0.

**Cause.** The only sign of failure was a missing last chunk, and HTTP/1.0 has none.

**Fix.** A client may ask for an end mark, which the command line and the page do. A list that fails also ends in an error with no line end, which earlier clients take for a cut. Lists without the header are unchanged.

**Test.** `a_list_that_ends_cleanly_without_its_mark_was_cut_short` in `cli/src/client.rs`.
