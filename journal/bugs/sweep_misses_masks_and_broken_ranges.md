# Masks and broken ranges gave an all-clear

**Found by** a tester of the fixes, a model.

**Showed.** `198.51.100.0/0xffffff00`, and `198.51.100.10 through` above `198.51.100.20`, found nothing and reported nothing.

**Cause.** A hexadecimal mask counted only after the word `mask`, and lines were joined only after a dash.

**Fix.** A hexadecimal mask counts wherever a dotted one does, and a labelled mask may stand on the next line. Lines are joined before or after any joint that a range may have on one line.

**Tests.** `a_mask_may_be_hexadecimal_and_a_line_may_break_at_any_joint` in `query/tests/query/published.rs`.
