# Nothing named or ended the gap of an archived file in a lost segment

**Found by** the tester of backups (a model).

**Showed.** `files` listed it as sound, and `source dismiss` refused it.

**Cause.** A rebuild's failure is noted nowhere in the ledger.

**Fix.** Both look at its rows. Once it is dismissed by name, it is like any archived file that was dismissed. Marking it as `kept` was the other option, but its next reading would then meet newer rules, which a rebuild must not.

**Test.** `a_denied_file_of_a_lost_segment_can_be_dismissed_and_comes_back_without_alerts` in `indexer/tests/indexing/passing_failures.rs`.
