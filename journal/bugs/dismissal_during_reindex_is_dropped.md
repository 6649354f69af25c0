# A dismissal was acknowledged and dropped

**Found by** the tester of the promises (a model).

**Showed.** "1 dismissed", yet the line stayed, if its file was being indexed again.

**Cause.** The catalog passes over an entry that has been replaced, and the command counted before the commit. Reading the code showed the reverse too: a file that had alerted kept its ID when dismissed, so a job under way brought its lines back.

**Fix.** The command reads the ledger after each commit, follows entries that were replaced, and counts what took effect. A dismissal changes the entry's ID.

**Test.** `a_dismissal_erases_a_file_that_is_indexed_again_just_before_or_after_it` in `indexer/tests/indexing/passing_failures.rs`.
