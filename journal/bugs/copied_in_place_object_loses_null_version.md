# An object that was copied in place lost its old version

**Found by** the tester of outside services (a model).

**Showed.** Once it was deleted, searches were partial, though the bucket kept it as `null`.

**Cause.** They asked with the segment's ETag, which the copy had changed.

**Fix.** They ask with no condition, since the blocks' checksums decide.

**Test.** `an_old_version_is_asked_for_by_its_id_and_only_an_outage_leaves_its_fate_open` in `store/tests/replies.rs` checks the request.
