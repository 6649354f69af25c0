# One empty listing let files be dismissed, and expired ones page

**Showed.** Found while testing the other lies of a store.

**Cause.** A listing alone marked files as gone, and took expired ones out of the ledger, so that they came back as new.

**Fix.** In a bucket a HEAD must agree.

**Test.** `an_empty_listing_alone_dismisses_nothing_and_makes_no_expired_file_new` in `indexer/tests/indexing/finding.rs`.
