# If a subsearch is partial, the outer answer can lack lines outside the times that it names

**Found by** a tester (a model).

**How it showed.** The brief lets a partial answer omit lines only in the time ranges that it names, and search.md says "Outside those ranges nothing is missing". With a subsearch the gap is the inner search's own: one second of last month in `mail`. The answer lacks today's line of `logins`, and under NOT shows a line that does not match. Only the reason's wording, which "may change", and internals/queries.md say so; the code is a plain file_deleted. Control: before the old object is deleted, both are right.

**Cause**, as far as it was traced by reading the code of the time: search/src/searcher/subsearches.rs:37 (added_to) passes on the inner gaps with their own source, range and code.

**Fix.** For each code among the inner gaps, the answer also has a gap of the source `*` over the outer query's whole range. The inner gaps stay, since they say what to mend.

**Test.** `a_partial_subsearch_makes_its_query_partial_and_too_large_a_one_is_an_error` in `cli/tests/end_to_end/subsearches.rs`.
