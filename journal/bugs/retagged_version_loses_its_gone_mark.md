# A version that was uploaded twice lost its mark as gone

**Found by** the promise check, on the unreleased work.

**Seen.** The promise check with Azurite, seed 4403: five lines of an overwritten blob lacked `gone`, all on later pages of a cursor, while their source was indexed again.

**Cause.** Inferred from that history, and not reproduced on a cluster. A later page has the old snapshot's file IDs, so it looks for the version among the ledger's entries, by its ETag.
The same bytes had been uploaded a second time, which changes the entry's ETag and not that of its blocks.

**Fix.** If no entry has the ETag, the version is known by its date and size, which such an upload leaves as they were.

**Test.** In `crates/search/src/coordinator/gone.rs`.
