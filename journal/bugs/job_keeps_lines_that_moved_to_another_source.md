# A limited token's detached search goes on showing lines that have since moved to a source which the token may not read

**Found by** a tester (a model).

**How it showed.** A folder is split off into a source of its own, to keep it from a token that is limited to the old source. That token's detached search is not run again, and shows the moved lines for the rest of its 24 hours, although an answer never has a line that has since been given up (P147; internals/search.md, "Detached searches"). Control: a new search and a new job of the token lack them.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/jobs/job.rs:82 watches only sources with has_divided, which catalog/src/state/decide/ownership.rs:50 sets only for pairs with one URL.

**It stands.** No fix has been tried.

**Test.** `known_issue_job_keeps_lines_that_moved_to_another_source`, which is expected to fail.
