# A denied file gave a false low count

**Found by** the tester of promises (a model).

**Showed.** While the store answered 403 for a window's third line, `count < 3` alerted with 2. Nothing showed as held.

**Cause.** A denied file fails within seconds, which takes it out of the indexing lag. Verdicts went by the lag alone.

**Still open.** One fix was tried and undone. The catalog counted each source's new files that were denied, with the latest time that they could hold, and windows up to then were withheld until none was left.
That lost true alerts, [after a deleted file](deleted_file_stops_low_count_rules.md) and [after a passing denial](passing_denial_withholds_verdicts_for_good.md), which is worse than a false one.

Going by the source's gap was rejected: one picture in the bucket would silence the rule. So was reading the failed files from the ledger, of which an archive has millions.

The next try needs the time of each denied file, and must let go of one that is deleted. It must leave out archived files from before the source was added, and folders such as `lost+found`, which stay unreadable.

**Test.** The three `known_issue_` tests in `counting/denied.rs`.
