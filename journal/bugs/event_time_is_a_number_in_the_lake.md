# A test of `eventTime`'s text missed its event in Security Lake

**Found by** the tester of readers and connectors (a model).

**How it showed.** `eventTime|startswith: '2026-03'` met an event in CloudTrail's JSON, and not in a row without `time_dt`.

**Cause.** The lake has milliseconds there.

**Fix.** A pattern or a regular expression also meets that number written as a time, and a counting rule groups by that text. A derived field would have needed new terms and
prefilters. Nodes of format 4 do not know the test, so backtests leave it out until the upgrade has ended.

What the lake has dropped cannot come back: `["a","b"]` and `["a,b"]` give the same row, which meets the rules of both.

**Test.** In `rules/tests/rules/ocsf.rs`: `a_test_of_the_event_times_text_meets_the_lakes_number` and `a_list_and_a_value_with_a_comma_are_one_row_of_the_lake_which_meets_the_rules_of_both`.

**Cost.** The index cannot narrow a backtest by that test.
