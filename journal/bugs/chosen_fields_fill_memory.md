# `fields` with long names filled the memory

**Found by** the tester of hunts (a model).

**How it showed.** One query over 2 MB of logs took a node past 4 GB.

**Cause.** Every match of a block got all the names, with no bound.

**Fix.** A query is refused once the fields of a block take 32 MiB more than eight times its matches.

**Test.** `fields_that_dwarf_their_lines_are_refused`.

**Cost.** None measured.
