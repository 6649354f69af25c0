# A restore still sends some alerts again under other IDs

**Found by** the testers of backups (models).

**Still open.** In each case two histories leave the same backup and the same files, and had sent different IDs. A page is repeated, and none is lost.

| How it shows | Cause | Rejected by reasoning | Test, after `known_issue_` |
|---|---|---|---|
| A burst has more lines than its threshold, in several files | The order of arrival decides which window alerts | An ID from the group and a fixed slot of time still changes when the burst lies across two slots | `a_burst_over_its_threshold_has_another_id_in_another_order` |
| A log was begun since the backup, and rotated to `old/app.log.1` or `app-1.log` | It may as well have been begun in `old/`, or under that name | Leaving folders and numbers out makes one log of all hosts' files, whose jobs would then contend for IDs | `a_log_that_olddir_or_log4j_has_rotated_unseen_has_other_ids` |
| A backup of format 4 is restored though a later one was begun | The original changed to the newer IDs then, and the backup cannot tell which files came before | Keeping the older IDs for good changes those of every rotated log at each later restore | `a_restore_from_before_the_first_backup_of_format_5_gives_other_ids` |

**Cost.** None, since nothing was changed.
