# Other groups pushed out an attacker's count

**Showed.** 150,000 addresses evicted four failures and the memory of an alert, and a count of 400,000 could not be reached.

**Cause.** Each rule had 16 MiB, and evicted the oldest whatever it was.

**Fix.** Rules share a budget of at least 512 MiB. The largest give way, alerts go last, and every eviction shows in the status,
the metrics and the log.

**Test.** `a_crowd_of_other_groups_pushes_out_no_count`, in `crates/alerts/tests/alerts/counting/cases.rs`.

**Also.** A limit remains. Spilling was not built.
