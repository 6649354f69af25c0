# A restored log loses its newer lines (open)

**Found by** a tester, a model, in two logs of the random series in `regrown_log_loses_its_saved_end.md`.

**How it shows.** A log of 40 lines is cut back to 25, gains 5 later ones, and is restored to the first 40. The 5 saved lines go, and answers are complete.
They stay if the log had not been cut, or had gained more lines than the cut took.

**Cause.** `is_window` in `pipeline/likeness.rs` takes a dropped end for a cut only if the new text has fewer lines in the old period. The restored lines fill the hole, so it has more.

**Why it is open.** By "Overwritten files" in `docs/sources.md` it is a correction, since it drops an end without shrinking. The last two texts are also those of a correction that gives the last lines earlier times.

**Test.** `known_issue_restored_log_loses_its_newer_lines` in `crates/indexer/tests/indexing/overwrites.rs`.
