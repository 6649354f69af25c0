# A deleted file withheld a verdict for ever

**Found by** a tester (a model).

**Showed.** A rule `count < 3` never alerted if one of the older lines of its window lay in a deleted file.

**Cause.** Counting had its own list of the gaps to wait for, and that had deleted files.

**Fix.** It asks `GapCode::kind`. A window under a lasting gap is judged on the lines that can be read, and its alert has `unconfirmed`. That a time was searched with a gap is not stored, so a node that takes over searches it again.

**Test.** `a_lasting_gap_among_the_older_lines_leaves_a_verdict_unconfirmed` in `alerts/tests/alerts/counting/older_lines.rs`.
