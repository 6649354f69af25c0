# A log that is unpacked or packed anew beside its archive doubles

Found by a tester of the core, a model. **It stands.**

**How it showed.** `gunzip -k app.log.2.gz` counted the log twice and paged for it again, also after `app.log.2` was deleted. So did recompressing to `.zst`, and a parallel download that stalled with a hole in it.

**Cause.** A compressed file can be the duplicate of a plain one, never the other way round, and a file with a hole extends no text.

**Weighed, not built.** Letting either stand for the other needs a rule that two workers cannot both apply at once, or neither file would be shown. Birth times could give one, but not on every file system.
The manual calls a copy under another name a new file.

**Tests.** `known_issue_unpacked_twin_doubles` and `known_issue_download_with_a_hole_doubles` in `indexer/tests/indexing/archiving.rs`.
