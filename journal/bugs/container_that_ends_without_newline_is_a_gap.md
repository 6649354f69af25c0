# A container that ended without a line end made its source partial

**Found by** a tester (a model). It came with the joining of pieces, and was in no release.

**Showed.** A job printed `{"status":"ok"}` and ended. Every answer of its source was then partial, for all times up to a day
after the file, until the file was dismissed.

**Cause.** containerd and CRI-O mark output that has no line end with `P`, also when the program has ended. Any `P` with no `F`
after it counted as a line whose rest was missing.

**Fix.** At the end of a log, only a piece of a runtime's full length is cut. Docker's pieces already went by their length.

**Test.** `last_output_with_no_line_end_is_whole_once_its_log_has_ended` in `records/tests/reading/pieces.rs`.

**Cost.** CRI-O also writes a short piece when a read ends inside a line. If a rotation follows just then, the log looks the
same as one that has ended. Both halves are searchable, as in 0.5.0, but a term across the cut is missed with no gap.
