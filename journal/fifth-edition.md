# A new reading, while nodes of 0.4.0 still run

Blocks of the fifth edition have formats that 0.4.0 cannot open, and two readings would each take the other's failed files for due.

| Where a job learns the reading | Verdict |
|---|---|
| From its program | Old nodes could not search new blocks |
| From the head's format | The head is not in the job's snapshot, so a file could be read in the old way after the order to read all again |
| From its source's state, which the leader raises in the write that raises the format | Chosen. That commit is the order too, and revises the source, so that jobs under way are refused |

An upgrade from 0.3.0 starts in format 4, so the files of its first 30 seconds are looked at twice.

**Files of 0.4.0 that wait for their turn** are searched as before. [A second look](second-look.md) names a gap where that changes the answer.
