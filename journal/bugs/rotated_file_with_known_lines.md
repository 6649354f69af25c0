# A rotated file has known lines but continues no known text (open)

**Found by** a tester, a model, in the random series of `regrown_log_loses_its_saved_end.md`. After the fixes there and in `archived_start_doubles_its_log.md`, that series loses no line (3 logs did),
and doubles lines or alerts in 48 of 120 logs (64 did). Sorted by their steps, these have two causes:

| Case | Cause | What a fix needs |
|---|---|---|
| A log is slid, cut or restored, and then rotated, before it is next read | The rotated file starts with no known text, and is compared only with rests | It must wait for its log, and then be compared with all that have had the log's name |
| A log is restored to a text that a rotated generation still has | Both files are there, and a live log is never taken for a copy | A live log that stands as a duplicate of its own generation |

Neither fix was tried. The first would let a numbered file such as `app.2.log` correct an earlier `app.log`, which could erase saved lines.

**Tests** in `crates/indexer/tests/indexing/overwrites.rs`: `known_issue_log_rewritten_and_rotated_unseen_doubles` and `known_issue_log_restored_beside_its_rotated_generation`.
