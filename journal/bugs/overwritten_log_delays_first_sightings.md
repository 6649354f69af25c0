# An overwritten log delayed first sightings

**Found by** a tester (a model).

**Showed.** After one old object was overwritten, or over 200 were deleted, all of a rule's alerts waited for two minutes.

**Cause.** `file_changed` and `too_many` counted as gaps that may pass, whatever lay behind them.

**Fix.** A duty's search asks the ledger whether a changed file's old lines are gone for good. `too_many` joins only lasting gaps, and others keep their code. Changed files beyond the first 200 gaps are not named, and so are still waited for.

**Test.** `files_that_are_gone_for_good_delay_no_first_sighting` in `cli/tests/end_to_end/first_seen.rs`.
