# A sweep missed a path that shares its cell with an address

**Found by** the tester of hunts (a model).

**How it showed.** The cell `46.0.0.9; C:\Temp\zork` gave an all-clear for a log with that path.

**Cause.** Any cell with a backslash was one entry.

**Fix.** A path that a delimiter parts from an indicator is an entry too. Other parts of such a cell may belong to one command, and are doubts.

**Test.** `a_path_that_shares_its_cell_is_searched_for_alone`.

**Cost.** A lookup a part. A listed command is reported if a line holds a part of it.
