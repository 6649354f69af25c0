# A source of many tiny files can be taken to be over a small scan limit

**Found by** a tester (a model).

**How it showed.** A source of 1,500 small files, 110 KB in all, shares a segment with a source of large ones. With a scan limit of 20 MiB, its aggregates read nothing and end partial as "over the scan limit", since each file is taken for an average block of the segment (search.md: only a query that needs more than the limit stops; P10). Control: alone in its index it is complete.

**Cause**, as far as it was traced by reading the code of 0.5.0: search/src/worker/lookup.rs:125 (usual_bytes takes the segment's average block, whatever the source) feeds coordinator/gather.rs:563 (is_over_limit); the refusal comes from cost.rs:95 (a source's share of all time).

**It stands.** No fix has been tried.

**Test.** `known_issue_small_files_are_over_scan_limit`, which is expected to fail.
