# Three cases in which an old version stays beside the same or corrected lines (open)

**Found by** a tester of the fixes for overwritten files, a model. All came with rests (`journal/overwrites.md`). Before, the old version was hidden whole,
which lost the lines that had slid out or been trimmed. With a copy, these answers are complete and too large. Without one, there is a gap until it is dismissed.

| Case | Lines | Cause | What a fix needs |
|---|---|---|---|
| A time zone is set, and an export without offsets slides by over half | 60 for 51 | `is_redated` needs half of the sample, and the sieve compares text and time | A sieve by text alone, for an entry of another reading |
| An object is trimmed, and its start is uploaded as `a.log.1` | 80 for 50 | Only local files look for rests under their log's name | That search for objects, and one for rotated objects when a rest is made |
| A log moves to another source while a rewrite of it is half done | 70 for 50 | A handover looks at the key's entry, and not at its displaced ones | Rests that are parted across sources, at any later version |

The causes were read from the code, and no fix was tried.

**Tests.** In `crates/indexer/tests/indexing/overwrites.rs`: `known_issue_slide_after_a_new_zone_doubles_shared_lines`, `known_issue_archived_start_of_an_object_doubles`
and `known_issue_rest_stays_behind_when_its_log_moves`.
