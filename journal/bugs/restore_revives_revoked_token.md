# A restore revived a revoked token

**Found by** the review of known issues (a model), and again by the tester of its first fix (a model).

**How it showed.** A token that was revoked after the backup worked again.

**Cause.** The only record of that was in the lost index.

**Fix.** A restore revokes every token that the operator does not choose to keep.

| Option | |
|---|---|
| Write each revocation beside every backup | Built first, and deleted. It cannot reach a copy of a backup or an unmounted one, and a restore cannot know that it was missed |
| Ask the original index, if it can be read | It may have been replaced long ago, and the token revoked in its successor |
| Refuse until the operator chooses | As safe, but it stops a recovery for a question that has a safe answer |
| **Revoke all but those chosen** | |

`--revoke NAME` still keeps the others, as the manual of format 4 said.

**Test.** `a_copied_backup_revives_no_revoked_token`, and for the opposite mistake `naming_the_revoked_tokens_keeps_the_others`, in `crates/cli/tests/operation/backup.rs`.

**Cost.** After a restore or move with no option, clients need new tokens.
