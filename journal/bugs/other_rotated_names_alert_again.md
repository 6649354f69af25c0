# Logs with less usual rotated names alerted twice

**Found by** a tester of log writers and clients, a model.

**Showed.** A log without times alerted again under logrotate's `dateformat -%s`, a date with its year last, or `addextension`. So did any log that Zeek archived, if the archive was seen
before the log was deleted. In a bucket, `app.log.gz` that became `app.log.1.gz` was counted twice.

**Cause.** None of these names led back to the log.

**Fix.** They do (`pipeline/rotation.rs`). A name only says where to look: the file must still start with the log's text. An archive of Zeek's is a duplicate of the closed log while both are there.

**Rejected.** Taking any compressed file for a duplicate of one with the same dated text needs no names, but would show one of two files that a user has put there on purpose.

**Tests.** `indexer/tests/indexing/archiving.rs`.

**Cost.** A new object with a date in its name and a compression's ending takes up to twice as many look-ups in the ledger.

**Limit.** A log without times still alerts again under a `dateformat` with letters in it, or an added extension other than `.old`, `.bak`, `.log` and `.txt`
(`known_issue_undated_log_under_a_months_name_alerts_again`). Taking any longer name for a rotation would let `app.log.errors` swallow equal lines of `app.log`.
