# Skipped files were not named

**Showed.** Logs under `.pm2/` were never read, and status had only a count.

**Cause.** Listings kept no names.

**Fix.** Status names the first ten.

**Test.** `status_names_what_is_skipped_as_a_draft` in `indexer/tests/indexing/finding.rs`.

**Later.** They were still not read. Reading every such file would fail on `.DS_Store` and swap files, index `.env`, and alert twice for a log
that rsync writes anew. So a file is read if it has lasted 30 s, does not start like the file that it would be renamed to, and, if it is a
dot file, ends like a log. If it is renamed after all, its lines are followed as in a rotation.
`a_log_that_is_only_named_like_a_draft_is_read_and_alerts_once` shows it.

**Open.** Folders with such names are not entered (`known_issue_hidden_folder_is_not_read`), and that was not tried. `.snapshot` and `.zfs` hold
copies of every log, and an index may have a hidden folder as a source of its own inside another, whose lines would then show twice.
