# A test's panic was taken for a hang

Found by CI on a loaded machine.

**How it showed.** `a_file_that_panics_or_hangs_the_only_thread_fails_alone` failed once. The right file had failed, but as "it crashes the indexer", without the panic's message.

**Cause.** Probably the test's: with `RUST_BACKTRACE` set, printing the backtrace of a debug build outlasted its stall limit of 2 s, so the file went to the trial process. A node's limit is 60 s.

**Fix.** The trap unwinds without the panic hook. Its limits and assertions are unchanged.
