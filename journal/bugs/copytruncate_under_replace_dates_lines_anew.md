# Under `--overwrites replace`, the undated lines of a log that is rotated by copytruncate get a new time, and a scheduled rule pages for them again

**Found by** a tester (a model).

**How it showed.** Under `--overwrites replace`, a log whose lines state no time is rotated by copytruncate. The copy's lines get a new time, so a scheduled rule pages for them again, while a plain rule does not. Promises: B4, P36; formats.md (an undated line keeps its first time). Control: the default `--overwrites`.

**Cause.** The emptied log dismissed its earlier text before the copy was read, and the first times of undated lines are only in that text's blocks.

**Fix.** An undated text is not dismissed while a rotated name has all of it and has yet to take it over.

**Test.** `it_does_in_the_copy_of_a_log_that_is_emptied_under_replace`.

**Cost.** Under `replace`, an undated local file that is replaced has its folder read.
