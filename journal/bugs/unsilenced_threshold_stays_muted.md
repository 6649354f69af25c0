# A threshold stayed muted by an alert that was never recorded

**Found by** the tester of rules and alerts (a model).

**Showed.** After its correlation was disabled, 50 new failures of a user raised nothing for a day.

**Cause.** Every finding muted its group and dropped the matches under it, also while the rule was silenced.

**Fix.** Such a mute is marked as silent. It mutes no alert and drops no match, and only keeps the burst from being passed on twice. The kept matches
cost memory. Mutes that format 4 stored have no mark.

**Test.** `what_a_silenced_threshold_found_mutes_no_alert_of_its_own_and_is_not_passed_on_again`.
