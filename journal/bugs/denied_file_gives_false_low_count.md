# A denied file gave a false low count

**Found by** the tester of promises (a model).

**Showed.** While the store answered 403 for a window's third line, `count < 3` alerted with 2. Nothing showed as held.

**Cause.** A denied file fails within seconds, which takes it out of the indexing lag. Verdicts went by the lag alone.

**Fix.** A window [waits for the denied files and folders that could hold its lines](../verdicts-that-wait.md), and the status names their source. A listing marks a denied file that has been deleted, which ends its part.

A first fix kept only a count and a latest time, and was undone. It lost true alerts [after a deleted file](deleted_file_stops_low_count_rules.md) and [after a passing denial](passing_denial_withholds_verdicts_for_good.md).
This one at first dated a denial's end by the stopwatch alone, on which a restart makes a save and a later commit simultaneous. It now compares their commits too.

**Test.** `crates/alerts/tests/alerts/counting/denied.rs`.

**Cost.** What stays denied withholds those verdicts until it is dismissed. While format 4 is in force, so does a denied file that was deleted.
