# Backups that run from a timer soon delete the last one that the old release can open

**Found by** a tester (a model).

**How it showed.** The upgrade's guide has the operator back up first, and the backup's guide runs that command from a timer. Two runs after format 6 has begun, the last backup that 0.4.0 can open has been deleted with no word, so there is no way back. Promise (upgrading.md, P77): afterwards, going back takes a restore with the old program. Control: one run.

**Cause**, as far as it was traced by reading the code of 0.5.0: backup/src/manifest.rs:183 (Manifest::add) drops the last backup of the earlier format like any other; the guide does not say to use another place.

**It stands.** No fix has been tried.

**Test.** `known_issue_timer_deletes_the_way_back_from_upgrade`, which is expected to fail.
