# A spent file lost lines, or doubled them

**Found by** the testers of the fixes for changing files (models), and the model test.

**How it showed.** Touching, copying or moving a table just after its compaction doubled its rows and alerts. A `sed -i.bak` backup doubled its log when it was compressed or moved,
after a retention was undone, and under `--overwrites replace`. Another host's equal log took the line that only the backup had.

**Cause.** Nothing recorded that a text had given its lines away. Each look inferred it from the file's version, inode or entry, and two rounds of patches each added one more inference.

**Fix.** [The commit that takes the lines records it by the text.](../spent-files.md) After a longer retention, a backup waits until its log has been read again. A backup's lines are not replaced.

| What failed on the way | Now |
|---|---|
| In a moved table, a part took its row back before the compacted file was read under its new name: 16 rows for 15 | It waits 30 s, and what it takes from is spent in turn |
| A log that was restored from its backup passed for another host's: 41 lines for 40 | Under the taker's own name it is one more version |
| Under `replace`, a log was copied and trimmed. The copy was spent, so it hid the lines that were replaced. A tester (a model) found that loss | Undone: a replaced text is not spent. The doubling stands: `known_issue_a_copy_of_a_replaced_version_doubles_the_lines_that_stay` |
| In seed 6100818, also before this fix, a next log that repeated two late lines made a whole generation spent | An ordinary copy becomes spent only on the evidence of an edit |

**Test.** `indexer/tests/histories/spent.rs`, and `seeds_that_once_failed`. The undone retention was tried only on the real programs.

**Cost.** Lines stay marked as gone for 30 s after their heir is deleted. The design's entry has the rest.
