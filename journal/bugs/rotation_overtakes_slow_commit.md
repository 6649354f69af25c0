# A log that was rotated during a slow commit was indexed twice, and alerted twice

**Found by** a tester of the promises, a model.

**How it showed.** The upload of a log's last version took 4 s, and the log was rotated meanwhile. Of 17 lines, a complete count gave 32, with 22 alerts.

**Cause.** The rotated file took the log's stream and left a stand-in under the log's key, with the old entry's ID. The slow commit, which named that ID as the one
to replace, was therefore let through.

**Fix.** The stand-in has an ID of its own. So every commit and amendment that was made for the old entry is refused, and the key is looked at again.

**Test.** `a_version_whose_commit_is_overtaken_by_its_rotation_doubles_nothing` in `crates/indexer/tests/indexing/streams.rs`.

**Cost.** A new log that is read at the same time as its rotated one may be read twice.
