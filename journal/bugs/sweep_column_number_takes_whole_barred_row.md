# `--column 1` searched for whole rows with bars

**Found by** the tester of fixes (a model).

**Showed.** `svc_backup|7` was one text, and the sweep gave an all-clear.

**Cause.** Only commas, semicolons and tabs began a table without known titles.

**Fix.** Bars do too, if a column is chosen by number.

**Test.** `a_column_between_bars_can_be_chosen_by_number`.
