# A backup that is never read made a rewritten daily table page again

**Found by** a tester of fixes, a model.

**How it showed.** A table of one instant was copied to `.t.csv.bak` and replaced with one more row. All its rows alerted again, and were doubled under `--copy always`.

**Cause.** The search for a moved log (`generations_within_one_second.md`) took the backup for it.

**Fix.** A copy under a draft's name does not count if the new version has every line of it.

**Considered.** Leaving out all drafts loses the alert of a log that is compressed under such a name.

**Test.** `a_table_with_an_unread_backup_pages_only_for_its_new_row` in `crates/indexer/tests/indexing/streams.rs`.

**Cost.** One more read of both files, and a hash of each old line in memory. If the draft is a log that was moved by copying or compressing, and the next of the same instant has all its lines, those do not alert again (`known_issue_log_compressed_under_a_drafts_name_swallows_equal_lines`).

**A changed row.** Over half of the old lines now suffice (`a_corrected_table_with_an_unread_backup_does_not_page_again`). The cost above grows to a next log that has most of them.
