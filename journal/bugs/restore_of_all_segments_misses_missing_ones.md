# A restore exited 0 though its backup had lost segments

**Found by** the tester of backups (a model).

**How it showed.** A backup with `--segments all` lost segments without copies. The restore named none.

**Cause.** It looked only for segments with copies.

**Fix.** For the newest backup it goes by the manifest's setting. The fault stands for older ones, and after a backup that was cut short:
each backup must record its own setting.

**Test.** None yet but the tester's script.

**Cost.** None.
