# A scheduled rule never saw the lines of a growing log without times

**Found by** a tester (a model).

**How it showed.** A log gained a line each second. A plain rule alerted on one of them, and a scheduled rule judged every period complete and empty.

**Cause.** Each version gave all its undated lines its own modification time, so they had always moved past a period by the time that it was judged.

**Fix.** [A line keeps the time that it was first given](../undated-lines.md).

**Test.** `crates/cli/tests/end_to_end/undated.rs`.

**Cost.** Each version of such a log reads the last one's rows in the index, and each block stores about 7 bytes for each version that added to it.
