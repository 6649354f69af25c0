# A backup runs to its end although its admin's token was revoked

**Found by** a tester (a model).

**How it showed.** An administrator's token is revoked just after it has begun a backup. The node goes on copying the index and the audit log to the place that the token chose, finishes the backup there and tells the revoked client so, although no change of a revoked token is made and its answers are broken off (P72; internals/access.md, "Tokens"). Control: the token is refused at once elsewhere, and a token that stands gets its backup.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/api/backups.rs:142 races the backup only against draining; a proviso guards catalog commits, and a backup writes outside the catalog.

**Fix.** A backup ends when its caller's rights do. The next one goes on from there.

**Test.** `a_backup_is_broken_off_by_the_revocation` in `cli/tests/operation/revocation.rs`.
