# A log in rsync's hidden folder doubled

**Found by** the tester of changing files (a model).

**Showed.** With `--delay-updates` or `--partial-dir`, all old lines paged again.

**Cause.** A dot file was a draft of its final name, but a file in a dot folder was not.

**Fix.** It is a draft of the same name above that folder. Waiting alone would not do, since it may lie there for hours.

**Test.** `a_version_that_lies_in_a_hidden_folder_for_long_is_a_draft` in `indexer/tests/histories/transfers.rs`.
