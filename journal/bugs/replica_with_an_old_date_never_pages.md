# In a source that takes over 10 s to list, a new replica with an old date does not page, and past the retention is never read

**Found by** a tester (a model).

**How it showed.** A source takes over ten seconds to list. Two replicas with their originals' dates land after `source add` has returned, before the first listing reaches their keys. One's match is historical and pages nobody. The other is past the retention by its date, so its fresh line is never read, and the hunt is complete. Breaks P38. Control: a quick listing.

**Cause**, as far as it was traced by reading the code of 0.5.0: indexer/src/discovery/baseline.rs goes by dates after 10 s; review.rs:34 (by reading).

**It stands.** No fix has been tried.

**Test.** `known_issue_replica_with_an_old_date_never_pages`, which is expected to fail.
