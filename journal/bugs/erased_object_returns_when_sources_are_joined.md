# In a bucket that keeps versions, an erased object is shown and pages again when its source is folded into the one around it

**Found by** a tester (a model).

**How it showed.** In a bucket that keeps versions, an object with a secret alerts, is deleted, and is erased by the manual's steps. Its source, which lies inside another, is later folded back into that one: it is removed, and the exclusion is dropped. The outer source then reads the erased version, shows the line again, records a second alert with its text, and pages for it. Promise (P128, P129, B4; internals/line-identity.md: a removed source's memory passes on). Control: the object is deleted but not erased, and does not page again.

**Cause**, as far as it was traced by reading the code of the time: indexer/src/bequest.rs:30 passes on only listed and expired entries, not dismissed (Forgotten) ones, so discovery/deleted.rs:last_known finds nothing and reads the kept version as new.

**It stands.** No fix has been tried.

**Test.** `known_issue_erased_object_returns_when_sources_are_joined`, which is expected to fail.
