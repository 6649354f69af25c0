# Skipped files were not named

**Showed.** Logs under `.pm2/` were never read, and status had only a count.

**Cause.** Listings kept no names.

**Fix.** Status names the first ten.

**Test.** `status_names_what_is_skipped_as_a_draft` in `indexer/tests/indexing/finding.rs`.

**Later.** They were still not read. Reading every such file would fail on `.DS_Store` and swap files, index `.env`, and alert twice for a log
that rsync writes anew. So a file is read if it has lasted 30 s, does not start like the file that it would be renamed to, and, if it is a
dot file, ends like a log. If it is renamed after all, its lines are followed as in a rotation.
`a_log_that_is_only_named_like_a_draft_is_read_and_alerts_once` shows it.

**Partly undone.** That also read what failed transfers leave. A stalled `a.log.part` and its retry showed 13 lines for 8, and alerted for
each. Half an `a.log.gz.tmp` doubled lines, and it or a binary `x.tmp` made every answer partial. Those are far commoner than logs with such
names, so of the suffixes only `#2` and a lone `app.tmp` are read now, if they are text. A rotated dot file was also missing for 30 s.
Tests: `what_a_failed_transfer_or_compression_left_doubles_no_line_and_is_no_gap`, `a_hidden_log_stays_searchable_when_it_is_rotated`,
and `known_issue_log_named_like_a_transfer_is_not_read`.

**Why that stands.** A log named `app.log.part` and a dead transfer of that name can have the same bytes, dates and neighbours. A retry under the final name
[is followed](hidden_draft_is_read_at_once.md), but one that lands elsewhere, is compressed, or is rotated away leaves the transfer's lines doubled, and its cut last line can
raise a false alert. Only the user knows which it is, and a rename or a link says so.

**Open.** Folders with such names are not entered (`known_issue_hidden_folder_is_not_read`), and that was not tried. `.snapshot` and `.zfs` hold
copies of every log, and an index may have a hidden folder as a source of its own inside another, whose lines would then show twice.
Nothing in a file tells `.pm2/out.log` from `.snapshot/1/out.log`, a copy of a log that has since been rotated away, or from a job's output in `.staging`. A list of names
could, for the folders that it knows. Adding the hidden folder as a source reads it today, and would then have to be refused as an overlap.

Going by bytes was weighed for both: read such a file only if no other file of the source starts like it. Once the original has been rotated away and has expired,
the source knows nothing of its text, so a snapshot or a dead transfer would then be read and page for old lines. Reading all of `.pm2` would also index `dump.pm2`, which holds each program's environment.
