# A trial that was copied with other tools can back up to the original's place, after which the original cannot

**Found by** a tester (a model).

**How it showed.** A copy of the index that other tools made, and that has become a trial beside its running original, is allowed to back up to the original's place. From then on every backup of the original is refused ("a backup of another index"), and the newest backup there is the trial's, so a restore lacks what the original has done since. Promise (guides/backup-and-restore.md: a trial "cannot back up to the original's place"; N39, P122). Control: a trial made by `spoor restore --trial` is refused.

**Cause**, as far as it was traced by reading the code of the time: backup/src/save.rs:460-474 (alerts_copied) heeds is_trial only for the Restored register; a copy by other tools keeps the head's identity and terms, so descends_from holds.

**Fix.** A trial continues only backups that were made after it became one.

**Test.** `a_copy_that_has_become_a_trial_backs_up_only_to_a_place_of_its_own` in `backup/tests/backup.rs`.
