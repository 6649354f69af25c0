# Counting fell behind unseen

**Showed.** Alerts came ever later while the status showed a lag of a second.

**Cause.** Nothing reported the distance between the cursor and the batches, and each round stored all windows and then slept.

**Fix.** The status and metrics give the backlog and its age. A round stores only the changed groups, and does not sleep while it
is behind.

**Test.** `the_status_shows_the_backlog_and_its_age`, in `crates/alerts/tests/alerts/counting/cases.rs`.
