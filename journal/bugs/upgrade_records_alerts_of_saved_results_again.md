# Rows of saved Logs Insights results that alerted under 0.4.0 get a second, historical alert in an upgrade

**Found by** a tester (a model).

**How it showed.** Each row of a saved Logs Insights result that alerted under 0.4.0 gets a second, historical alert from the upgrade. Promises: P34 and P36 (one alert for each match, also when its file is indexed again). The known issue names only lines that end in CR. Control: the same records as OTLP, which the upgrade also frames anew.

**Cause**, as far as it was traced by reading the code of 0.5.0: alerts/src/batch/reframed.rs:8 knows a record that was cut out of a larger one only if it starts with { or <; a row of Logs Insights or Log Analytics starts with [.

**It stands.** No fix has been tried.

**Test.** `known_issue_upgrade_records_alerts_of_saved_results_again`, which is expected to fail.
