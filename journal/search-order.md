# Newest first, in bounded memory

**Problem.** Lines must stream strictly newest first from blocks that are read in parallel and whose time ranges
overlap. A limit must stop the reading early, equal lines must all survive paging, and neither a slow reader nor a
shuffled file may fill the coordinator's memory.

**Design.** Every unit of work, from a whole segment down to one block, has an upper bound on the lines it can give, in
the order (time, source, file, record). Work starts in the order of those bounds, and a line is sent once it exceeds the
bound of everything unfinished. The file and record in the bound let a huge file whose lines all have one guessed time
stream block by block. A cursor is a position in the same order, so ties need no special case.

With a limit, reading starts at 24 MiB and grows with what was read, and the newest limit + 1 lines known set a floor
below which work is dropped. The extra line is what tells `complete` from a cut.

**Heavy overlap.** When every block spans the whole range, nothing can be sent until all are read. Dropping the oldest
lines and reading their blocks again needs no disk, but is quadratic: by arithmetic, 16 GB through 128 MiB is about 120
passes. We did not build it. Sorted runs go to a temporary file instead.

Measured on the generated 16 GB corpus, on a busy 32-core machine:

| | |
|---|---|
| Newest 100 lines of all | 10 blocks read of 17,058 |
| Newest 1,000 of 100,000 hits | 198 to 238 blocks of 16,595 |
| A million lines (377 MB) over HTTP, 30 ms per request | 1.4 s, 425 to 431 blocks |
| A reader that stalls for 35 s and then takes 3 GB | not cut; the node's peak memory was 382 MB |

**A wrong guess.** We allowed 96 MiB of lines under way against 128 MiB of merge memory, and a profile showed an
ordinary export going through the temporary file. It is now 48 MiB. The export went from about 2.0 s to 1.4 to 1.6 s,
though the machine's load differed between those runs.
