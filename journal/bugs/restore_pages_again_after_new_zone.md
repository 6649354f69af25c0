# After a change of `--timezone` and a restore, a sliding export's lines page again

**Found by** a tester (a model).

**How it showed.** An export with zoneless times alerts. Its source is given its `--timezone` and indexed again, as the manual says, and is backed up. The export then slides by two lines, and only those page. After a restore, every line that the export has kept is recorded and paged again under a new ID, though the backup has their alerts as delivered. Promise (P123: a restore resends no delivered alert; B4, P36). Control: the same with no change of zone.

**Cause.** With its segment lost, an entry's lines are known by its alerts, but only by those whose times lie within the entry's. An alert keeps the time that its line had in the zone of then.

**Fix.** If the source has had another zone, those times are widened by as much as zones can differ.

**Test.** `an_export_that_slid_before_a_restore_repeats_no_alert_of_an_earlier_zone`.
