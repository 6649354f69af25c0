# Reindexing gave false `lt` alerts

**Showed.** A tester, a model, suspected it, and a simulated node confirmed it. Under a rule that is newer than the files, `count < 3` recorded a historical alert when the files of one window were indexed again over three minutes apart.

**Cause.** Such a verdict waits for the lag, and files that are to be indexed again are in no lag.

**Fix.** A window with only historical matches waits until the rule's sources have none left. Live windows do not, since reindexing after an upgrade may take days.

**Test.** `a_historical_window_waits_for_the_files_that_are_still_to_be_indexed_again`, in `alerts/tests/alerts/counting/cases.rs`.

**Cost.** Historical `lt` and average alerts come only when reindexing ends, and up to two minutes after.

An order for a time range had [another cause](reindexed_range_cuts_a_window.md).
