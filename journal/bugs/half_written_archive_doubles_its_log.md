# logback's rotation doubled the whole log

Found by a tester of the core, a model.

**How it showed.** logback renames a log to a `.tmp` name and compresses that straight into the final one. If a listing saw the `.gz` half written, 400,025 lines were counted as 800,045 and all matches paged again. A slow move by copying did the same.

**Cause.** The half-written file has only a start of the indexed text, so it continued nothing. Its original had no name that is searched for twins. So it began a stream of its own, and later versions only grew.

**Fix.** A new file with a rotated or compressed name waits while an indexed file that was finished before it began has all its text, under any name, until it has been still for 30 s.
An original that goes between the sampling and the tracing is now also noticed for an archive in a far folder.

**Test.** `a_log_that_is_seen_while_it_is_compressed_or_moved_from_any_name_is_shown_once` in `indexer/tests/indexing/archiving.rs`.

**Wrong guesses.** Calling it a duplicate of the `.tmp` would hide its lines for good if that were never deleted. Holding back files without times too hung seed 6 of the rotation model, whose next generation says the same by chance. So
those wait only for an original with a draft's name.

**Cost.** A compressed backup of an indexed file is read 30 s later. A file system without birth times gets no wait.

**Open.** A compression that stalls for over 30 s still doubles its log (`known_issue_stalled_compression_doubles`).
