# A limited token's detached search goes on showing lines that have since moved to a source which the token may not read

**Found by** a tester (a model).

**How it showed.** A folder is split off into a source of its own, to keep it from a token that is limited to the old source. That token's detached search is not run again, and shows the moved lines for the rest of its 24 hours, although an answer never has a line that has since been given up (P147; internals/search.md, "Detached searches"). Control: a new search and a new job of the token lack them.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/jobs/job.rs:82 watches only sources with has_divided, which catalog/src/state/decide/ownership.rs:50 sets only for pairs with one URL.

**Fix.** A job runs again when a source within or around one that it searched ends its backfill, which is when that has taken the files. That left the lines in sight while the backfill lasted. So from format 7 on, a commit that takes lines from another source notes that in the source, and a limited caller's job runs again at once.

**Test.** `a_job_gives_up_the_lines_that_pass_to_a_source_within_its_own` and `a_limited_job_loses_the_lines_that_have_moved_while_others_have_yet_to` in `cli/tests/operation/jobs.rs`.

**Cost.** While files keep moving, a limited caller's job may run again and again.
