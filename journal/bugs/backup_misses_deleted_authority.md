# Backups exited 0 without the authority

**Found by** a developer (a model), in the code.

**How it showed.** Once `cluster/authority.json` was deleted from the index, backups counted as whole and pushed out those that had it.

**Cause.** The catalog does not name it, and any such object was taken to be deleted on purpose.

**Fix.** A backup names it as missing if the one before had it or named it. The last whole backup is then kept.

**Test.** `backups_name_a_deleted_authority_and_keep_the_last_one_that_has_it`.

**Cost.** None. Backups to a place that has never had it do not name it.
