# After an upgrade, the next hour under a key erased the hour before

**Found by** a tester of the fixes, a model. The old lines, and their copy, vanished from complete answers.

**Cause.** An earlier release's entry has one range for all its records, and a banner has the file's date, so the range reaches into the next log. Any overlap counted as a rewrite.

**Fix.** Such an entry is rewritten only by a text that has its first or last time or line, or whose usual times include its first.

**Wrong guess.** The middle of either range tells nothing, since a late upload stretches the old one.

**Test.** `a_file_with_a_line_of_no_time_stays_or_is_a_gap_unless_it_is_replaced` in `indexer/tests/indexing/upgrades.rs`.

**Cost.** If it loses its first lines and changes at its end before it is indexed again, the old version stays beside the new until it is dismissed.
