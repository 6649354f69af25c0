# A pending local file went without a gap

**Found by** a tester (a model).

**How it showed.** A listing found a new file, which was deleted while the node waited for a slow index store. It was listed as pending, and ended neither indexed nor failed.

**Cause.** A file that was missing at its first look was noted as having no text. That look came only after the wait for the catalog.

**Fix.** New files are opened straight after their listing, before the catalog is confirmed, so a slow store no longer widens that moment. A file that goes or is cut within it has not been found: it is never called pending, and a wait lists again. So all that is called pending is owed.

**Tried first.** Such a file was owed as a file. Nothing can then prove that a compressed or copied log has its lines, and both tests with the real logrotate got false gaps on a busy machine.

**Test.** `a_short_lived_file_that_was_called_pending_is_a_gap_however_slow_the_index_is`.

**Cost.** One more look-up in the ledger for each new local file.
