# A slow dismissal dropped a file that had been put back

**Found by** a tester of the operator's tools, a model.

**How it showed.** An object was restored, and found again, while `source dismiss` waited for the index. The dismissal then hid its lines until the next full listing.

**Cause.** The commit was guarded only by the file's ID, which a return keeps.

**Fix.** It forgets only entries that are still gone (`Amend::ForgetIfGone`). A file that is dismissed by name is first noted as gone, so that a listing can take that back.

**Test.** `a_slow_dismissal_spares_a_file_that_was_put_back_meanwhile` in `indexer/tests/indexing/vanishing.rs`.

**Cost.** One more commit if no listing had missed the named file yet.
