# A source whose reads hung stalled the others

**Showed.** Its 60 files held every thread, and a line in a healthy source missed its two minutes.

**Cause.** Each range of a batch waited out its own minute, and the files kept their place in the queue.

**Fix.** A batch gives up on a source at its first timeout. A source that held a thread for 20 s in vain is leased one file
at a time, on a quarter of the threads, until a file is read.

**Test.** `a_source_whose_reads_hang_holds_one_thread_until_a_file_is_read` in `indexer/src/dispatch/lease_queue.rs`.

**Note.** The healthy line still waits for the first timeout: 56 s in the run that showed the bug. At first each source had
to prove itself, which would have been slow after an outage of the index; now one frees all.
