# A line put in above others made them alert and count again

**How it showed.** Three failed logins raised `count >= 5`.

**Cause.** Recorded matches were compared by ID, which holds the line's number.

**Fix.** A rewrite is compared with them by text, counting repeats.

**Test.** `lines_that_move_in_a_rewritten_file_do_not_alert_again_but_one_more_of_them_does` in
`crates/indexer/tests/indexing/streams.rs`.
