# Skipped files were not named

**Showed.** Logs under `.pm2/` were never read, and status had only a count.

**Cause.** Listings kept no names.

**Fix.** Status names the first ten.

**Test.** `status_names_what_is_skipped_as_a_draft` in `indexer/tests/indexing/finding.rs`.

**Note.** They are still not read (`known_issue_skipped_names_are_not_read`). Reading those that stay would fail on every
`.git` and `.DS_Store`, and make all answers partial.
