# A version between two uploads of the same bytes is not read

**Found by** the developer of [the fix for unread versions](versions_before_first_read_are_lost.md) (a model), by reading.

**How it shows.** An object is overwritten and put back between two listings. The bucket keeps the version between, but its lines raise nothing.

**Cause.** The key has the content that the ledger has, so it is only rebuilt under its new ID, and a rebuild lists no versions.

**Fix.** None yet, and none was tried. That rebuild would have to become a new file's job once its listing shows a version between.

**Test.** `known_issue_version_between_two_equal_uploads_is_read`, which is expected to fail.

**Cost.** None.
