# While format 4 is in force, its misreadings are no gap

**Found by** the tester of the fixes to answers and reading (a model).

**How it showed.** In the 30 s before format 5, a search of a range gave 0 lines of 9, as complete.

**Cause.** Until then new nodes answer as the old ones do. [The second look](../second-look.md) is a job that those cannot read.

**Fix.** None. It would have to run on the coordinator alone, and the old nodes beside it would still answer so.

**Test.** `known_issue_under_format_four_a_misread_line_is_no_gap` in `search/tests/cluster/misreadings.rs`.

**Cost.** None yet.
