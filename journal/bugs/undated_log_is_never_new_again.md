# A value in a growing log without times was never new again

**Found by** a tester (a model).

**How it showed.** A rule had `first_seen` and a window of 10 s. A user who came back after 32 s raised no alert.

**Cause.** Each version dated the log's old lines anew, so the search of the past found the first login inside the window.

**Fix.** [A line keeps the time that it was first given](../undated-lines.md).

**Test.** `crates/cli/tests/end_to_end/undated.rs`.
