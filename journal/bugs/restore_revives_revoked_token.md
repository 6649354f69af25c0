# A restore revived a revoked token

**Found by** the review of known issues (a model).

**How it showed.** A token that was revoked after the backup worked again.

**Cause.** The only record of that was in the lost index.

**Fix.** A revocation writes the token's hash to every backup before it answers, and nodes keep trying for one that is out of reach. A restore leaves those tokens out. Revoking all by default, or always demanding a choice, would ask the operator what only the lost index knew. Only a backup of format 4 demands one.

**Test.** `a_token_that_was_revoked_after_the_backup_stays_so_and_the_others_work` in `crates/cli/tests/operation/backup.rs`.
