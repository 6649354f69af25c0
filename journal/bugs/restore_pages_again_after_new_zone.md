# After a change of `--timezone` and a restore, a sliding export's lines page again

**Found by** a tester (a model).

**How it showed.** An export with zoneless times alerts. Its source is given its `--timezone` and indexed again, as the manual says, and is backed up. The export then slides by two lines, and only those page. After a restore, every line that the export has kept is recorded and paged again under a new ID, though the backup has their alerts as delivered. Promise (P123: a restore resends no delivered alert; B4, P36). Control: the same with no change of zone.

**Cause**, as far as it was traced by reading the code of the time: indexer/src/pipeline/identity/saved.rs:124-128 (in_alerts): with its segment lost, an entry's lines are known by its alerts, but only by those whose recorded time lies in the entry's present times.

**It stands.** No fix has been tried.

**Test.** `known_issue_restore_pages_again_after_new_zone`, which is expected to fail.
