# A denied file gave a false low count

**Found by** the tester of promises (a model).

**Showed.** While the store answered 403 for a window's third line, `count < 3` alerted with 2. Nothing showed as held.

**Cause.** A denied file fails within seconds, which takes it out of the indexing lag. Verdicts went by the lag alone.

**Fix.** The catalog counts each source's new files that are denied, with the latest time that they could hold. Windows up to then are withheld until none is left.
Going by the source's gap was rejected: one picture in the bucket would silence the rule. So was reading the failed files from the ledger, of which an archive has millions.

Files from before the source was added are left out, since archived ones stay unreadable. A historical window can still be judged without them, and pages nobody. Denied folders are left out too, or a `lost+found` would silence the rule.

**Test.** `counting/denied.rs`. Still open: `known_issue_denied_folder_gives_a_false_low_count`.

**Cost.** A file that stays denied withholds those verdicts until it is dismissed, which `not_judged` shows.
