# Three regressions of the stable alert IDs

**Found by** the tester of [that change](../stable-alert-ids.md) (a model).

| How it showed | Cause | Fix |
|---|---|---|
| After a restore of the backup from before an upgrade, every later alert came under another ID | The restore assumed that the original had never been upgraded | An index keeps the old IDs until it begins a backup of format 5, so it agrees with a restore of its newest one |
| A large file that shared a line with small ones of its log was never indexed | A job that lost an ID read its files again, and lost again | It only numbers and uploads its batches anew |
| One false 404 gave a line another ID | One failed read counted as expiry | Expiry is taken from the ledger, and a read waits 45 s |

**What stands.** IDs can differ after a restore of a backup of format 4 if a later backup had been begun, and for jobs that were under way when that began.

**Test.** `ids_stay_those_of_format_4_until_a_later_backup_is_made`, `two_jobs_that_meet_equal_lines_at_once_give_them_two_ids` and `a_batch_that_is_briefly_missing_changes_no_id`
in `crates/indexer/tests/indexing/alert_ids.rs`.

**Cost.** While a batch is really lost, a job with alerts of its log and times waits 45 s.
