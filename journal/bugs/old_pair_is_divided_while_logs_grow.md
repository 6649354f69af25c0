# Dividing a pair of sources from 0.2.0 lost alerts and copies, and doubled lines

**Found by** a tester of the fixes, a model.

| Showed | Cause | Fix |
| --- | --- | --- |
| The last second's lines never alerted after the outer source was removed or given an exclusion | The inner source leaves the rules to the outer one, but read a growing log further | It reads only as far as the outer one has saved, and waits for it after a rotation (`wait_for_outer`) |
| They alerted twice after an exclusion | A listing let go of the outer entry, and so of its matches, while it was ahead | It stays until the inner source's commit moves it (`given_up::release`) |
| A generation that was rotated around the exclusion stayed in both | Entries were matched by key, and displaced ones passed over | A dated local log is also looked for by its first line |
| `--exclude '*.tmp'` erased the outer source's copies | Copies were compared only for gone files | An only copy stays, unless a glob names its file |

**Tests.** In `indexer/tests/indexing/splitting.rs`: those that use `OldPair`, and `an_unrelated_exclusion_keeps_the_copies_that_only_the_outer_source_has`.

**Cost.** A file whose only copy stays is shown by both sources, as it was before the exclusion. A full listing takes further look-ups for each local entry that stays.

**Open.** Removing the outer source alerts again for the lines that only it had read (`known_issue_removing_the_outer_source_of_an_old_pair_repeats_its_last_alerts`).
Its ledger goes with it. Advancing the inner entry's mark was considered, but rules that read only the inner source would then miss those lines.
An exclusion first, and the removal after `status --wait`, avoids it. Rotations around the exclusion have [their own entry](files-that-change-as-a-source-is-split.md).

The wait after a rotation lasts for as long as a file is replaced faster than the outer source saves it, so the inner source alone falls behind
(`known_issue_inner_source_of_an_old_pair_waits_while_a_file_keeps_being_replaced`). It catches up when the writer pauses, and a search of both is up to date.
The wait stays, because without it lines can miss the rules. A replaced version cannot be read, so the inner source cannot stop where the outer one has.

In a bucket, a copied object that is rotated just as the pair is divided stays in both sources (`known_issue_object_that_is_rotated_as_an_old_pair_is_divided_doubles`).
A tester of fixes, a model, found it. `release` in `discovery/given_up.rs` looks for the rotated file only if the log is local. No fix was tried.
