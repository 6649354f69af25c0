# Indexing again skipped lines that equalled an alerted one

**Found by** the tester of alerts (a model).

**How it showed.** A log had one line four times, and only the fourth came after the rule. `source reindex` left it at one alert.

**Cause.** An old line counted as recorded if any line with its text was.

**Fix.** The pass notes what each line took for recorded. If a text has more lines than matches, the file is read once more, and the surplus alerts or is counted. Pairing by number alone was rejected, since a trim or another reading moves numbers and would double alerts. Equal lines that are divided between a file and its rest [came later](lost_alerts_hide_new_matches.md#equal-lines-that-a-trim-divided).

**Test.** `equal_lines_get_one_alert_each_however_often_they_move_and_are_indexed_again` in `indexer/tests/indexing/rereading.rs`.

**Cost.** A second read of the batch, only where there is a surplus.
