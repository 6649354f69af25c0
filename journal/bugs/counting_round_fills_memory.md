# A round of counting held every line

**Showed.** One file of 90,000 lines of 59 kB took each node that counted past 4 GB.

**Cause.** Each match kept its text until the round was judged.

**Fix.** A match keeps only where it was recorded, and a large batch is judged every 500,000 tallies. The node now peaks at 218
MB.

**Test.** `no_line_is_kept_with_the_windows`, in `crates/alerts/tests/alerts/counting/cases.rs`.
