# After an upgrade, a file's name in an unchanged feed alerts again on old lines

**Found by** a tester (a model).

**How it showed.** 0.5.0 stored `invoice.zip` under the title `filename` as a host. Given again, it is a file's name, and each old line that had alerted gets a second, historical alert.

**Cause.** This round's own fix of that reading makes it another entry, and its hunt does not know the old entry's alerts.

**It stands.** The new entry finds more lines, so it must be hunted. Giving both kinds one ID would change the IDs of the `filename:` entries that 0.5.0 stored. Nobody is paged, and the missed lines were worse, so the fix stays.

**Test.** `known_issue_an_entry_that_changes_its_kind_does_not_alert_again`, which is expected to fail.
