# Two separate hitches moved counting or delivery for five minutes

**Showed.** Two stalls a minute apart made a node decline the duty, though it had worked between them.

**Cause.** Failures up to 90 s apart are one series until the duty says that it has worked, and these two duties never said so.

**Fix.** Counting says so when it has stored a round that had matches, and delivery when it has saved its place with no backlog. A smaller
success could come again and again on a node that cannot do the rest, which would then never hand the duty on.

**Test.** `two_hitches_with_work_between_them_move_no_duty` in `alerts/tests/alerts/half_broken.rs`.

**Limits.** A destination that has a backlog throughout can still move for two hitches. That loses nothing.
