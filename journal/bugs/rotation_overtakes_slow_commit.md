# A log that was rotated during a slow commit was indexed twice, and alerted twice

**Found by** a tester of the promises, a model.

**How it showed.** The upload of a log's last version took 4 s, and the log was rotated meanwhile. Of 17 lines, a complete count gave 32, with 22 alerts.

**Cause.** The rotated file took the log's stream and left a stand-in under the log's key, with the old entry's ID. The slow commit, which named that ID as the one
to replace, was therefore let through.

**Fix.** The stand-in has an ID of its own. So every commit and amendment that was made for the old entry is refused, and the key is looked at again.

**Test.** `a_version_whose_commit_is_overtaken_by_its_rotation_doubles_nothing` in `crates/indexer/tests/indexing/streams.rs`.

**Of the same kind.** With a third of all commits put off by up to 2.5 s, 12 of 800 runs of the rotation model failed. They showed three more races:

- A first version left clues under its other names, but with no guard, so it was committed beside the rotated file. All of them guard it now
  (`a_first_version_whose_commit_is_overtaken_by_its_copy_doubles_nothing_whatever_its_name`).
- A guard names a clue's newest stream, and an older one came to the front again whenever it moved. A stream now keeps its place
  (`a_stream_that_moves_does_not_hide_a_newer_one_from_a_guard`).
- A half-written gzip file was committed as failed after it had been renamed, and answers were partial until the next sweep. The job now forgets it
  (`a_failure_that_is_committed_after_its_file_was_renamed_is_forgotten_at_once`).

**Later.** One run of 800 still failed so. A copy under an unrelated name shares only its text with its log. A guard on the first line would have all new tables of a kind refuse
each other's commits, so a new stream is guarded by its first line with six digits, which any line with a time has
(`a_first_version_whose_commit_is_overtaken_by_a_moved_copy_doubles_nothing`).

**Cost.** A new log that is read at the same time as its rotated one may be read twice. Each new local file leaves one more clue, and batches with files that share that line
are committed one after the other.
