# Two seconds of 404 dropped a file

**Showed.** A new file was neither indexed nor pending for a minute.

**Cause.** One HEAD took it off the queue, and polls passed over it as seen.

**Fix.** A file stays pending while the listing has it, and is failed after a minute of 404s. When one is dropped, its range
is compared with the ledger again.

**Test.** `a_file_that_is_listed_but_not_there_waits_then_fails_and_is_read_when_it_comes` in
`indexer/tests/indexing/finding.rs`.
