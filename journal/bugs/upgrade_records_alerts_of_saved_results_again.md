# Rows of saved Logs Insights results that alerted under 0.4.0 get a second, historical alert in an upgrade

**Found by** a tester (a model).

**How it showed.** Each row of a saved Logs Insights result that alerted under 0.4.0 gets a second, historical alert from the upgrade. Promises: P34 and P36 (one alert for each match, also when its file is indexed again). The known issue names only lines that end in CR. Control: the same records as OTLP, which the upgrade also frames anew.

**Cause.** A record was known as a part of an old one only if it began with `{` or `<`.

**Fix.** Any sign may begin a part. The guess is then checked: an old text that is still a record keeps its match, so `[1] bad login` is not taken for a part of `[1] bad login by root`.
Comparing byte ranges under the earlier reading would be exact. It was not built, since the ranges do not carry over to a changed encoding or an earlier version of the file.

**Test.** `the_rows_of_saved_results_do_not_alert_again`.

**Cost.** None.
