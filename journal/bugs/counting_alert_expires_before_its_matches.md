# A counting alert expired while its span was not over

**Found by** the tester of rules and alerts (a model).

**Showed.** With a retention of a day and a window of a week, the alert was gone while an older match still counted.

**Cause.** Counting held only the batches with matches, though a rebuild needs the alerts too.

**Fix.** It holds all alerts since its oldest match, as the manual says. So they can outlast the retention by the longest span.

**Test.** `an_alert_outlasts_the_retention_while_its_rule_has_older_matches`.
