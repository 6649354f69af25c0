# A spent file lost lines, or doubled them

**Found by** the tester of the fixes for changing files (a model).

| How it showed | Cause | Fix |
|---|---|---|
| Lines that only a backup had did not come back with a longer retention | It stayed spent whatever had expired | It takes its lines back if it has one of the restored times that no entry holds |
| Touching a compacted table's parts doubled every row | It was known by its version | It is known by its text |
| Moving a backup to another folder doubled it | Only its present folder was searched | So are those of its rest and its last heir |
| After a dismissal, deleting the log doubled the backup | The memory of the dismissed rest gave first, by its alerts | It gives last |
| Of two logs that were appended to an archive at once, the second doubled | Only texts of the first one's name were tried | Trying any of its folder was undone: the last tester (a model) showed that an error log then took its equal lines out of another log's archive, which doubled or merged lines |

The first two fixes fall short on the real programs. The backup's lines come back, but those that the log has too are then doubled: 30 or 39 for 20. Touching a table just after its compaction still doubles its rows and alerts, which a7f48b47 did not.

**Test.** `a_backup_stays_a_copy_when_it_is_written_again_or_moved` and `known_issue_two_logs_that_are_appended_to_an_archive_at_once_alert_once` in `indexer/tests/histories`. The first and fourth rows have none.

Of 2,000 fresh seeds of the model test, three failed. In 5100196 and 5100752, late lines that were equal by chance made a sound file spent. So in a bucket only Parquet is spent,
and the compressed form of a rest's text is not, which brings back a doubling: `known_issue_compressed_backup_of_an_edited_log_doubles`. In 5100929 the judge was stricter than the manual, which lets a file wait until it is 90 s old.
