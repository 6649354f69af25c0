# `status --wait` ended too early, or never

**Too early.** `a_busy_log_that_always_ends_in_half_a_line_holds_up_no_waiter` failed once on a loaded machine: the wait ended with no line indexed. It did
not come again in 160 runs, so the cause is inferred. A write dates a file before it lengthens it, a read that sees this takes the file for rewritten, and
one such read released every waiter. It now takes three in a row. `a_file_that_keeps_changing_shows_in_the_lag_but_holds_no_waiter` in
`indexer/src/discovery/pending.rs` shows that. Since then the first test has passed 400 of 400 runs, eight at a time, on 32 cores with a load of about 70.

**Never.** `an_exclusion_reaches_files_that_are_queued_or_in_flight` hung in 8 of 10 runs. A discoverer that was still opening heard that its predecessor's
task was stale, and dropped the order to look at that key again. It now looks at such keys once it has opened.
