# An expired object pages if it is copied over itself (open)

**Found by** a tester of the operator's tools, a model.

**How it showed.** A month-old object in a source that keeps 7 days was copied in place, as for a new key or storage class. Its matches were delivered as live.

**Cause.** The ledger forgets an object whose date is past the retention, and never reads one that is found so. With a new date and ETag it is a new file.

**Why it stands.** It then looks just like a late file, or one from a host whose clock is wrong, and those must page.

| Option | Why not |
|---|---|
| Matches before the bound are historical | Whoever sets a host's clock back would silence its alerts |
| Keep the entries of expired objects | Helps only for those that were read, and the ledger of a bucket that deletes nothing would grow without limit |
| Also read those that are too old, for their digest | A source with a week's retention would read the bucket's whole history |

**Test.** `known_issue_expired_object_pages_when_copied_in_place` in `indexer/tests/indexing/retention.rs`.
