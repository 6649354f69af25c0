# If a subsearch is partial, the outer answer can lack lines outside the times that it names

**Found by** a tester (a model).

**How it showed.** The brief lets a partial answer omit lines only in the time ranges that it names, and search.md says "Outside those ranges nothing is missing". With a subsearch the gap is the inner search's own: one second of last month in `mail`. The answer lacks today's line of `logins`, and under NOT shows a line that does not match. Only the reason's wording, which "may change", and internals/queries.md say so; the code is a plain file_deleted. Control: before the old object is deleted, both are right.

**Cause**, as far as it was traced by reading the code of the time: search/src/searcher/subsearches.rs:37 (added_to) passes on the inner gaps with their own source, range and code.

**It stands.** No fix has been tried.

**Test.** `known_issue_subsearch_gap_names_the_wrong_times`, which is expected to fail.
