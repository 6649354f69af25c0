# Under `--overwrites replace`, the undated lines of a log that is rotated by copytruncate get a new time, and a scheduled rule pages for them again

**Found by** a tester (a model).

**How it showed.** Under `--overwrites replace`, a log whose lines state no time is rotated by copytruncate. The copy's lines get a new time, so a scheduled rule pages for them again, while a plain rule does not. Promises: B4, P36; formats.md (an undated line keeps its first time). Control: the default `--overwrites`.

**Cause**, as far as it was traced by reading the code of the time: indexer/src/pipeline/identity/earlier_times.rs reads first times from the rows of a giver, which a dismissed one has lost (by reading).

**It stands.** No fix has been tried. The replaced version's memory would have to keep its lines' first times, or its copy take the lines over before it is replaced.

**Test.** `known_issue_it_does_in_the_copy_of_a_log_that_is_emptied_under_replace`, which is expected to fail.
