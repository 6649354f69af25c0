# While a batch of alerts is missing, a limited token is shown the stand-in of an alert that it may not see

**Found by** a tester (a model).

**How it showed.** While a stored batch of alerts is missing from the bucket, an analyst who is limited to one source is listed the stand-in of a first sighting that searched every source, with the hidden rule's ID and title, and can close it. The real alert is closed when the object is back (P202, P141, P73). Control: before the fault she neither sees the alert or its rule, nor can close it.

**Cause**, as far as it was traced by reading the code of 0.5.0: alerts/src/stand_in.rs:64 gives Counted::Nothing, so node/src/api/alerts.rs:231 may_see judges by the line's source alone.

**Fix.** A stand-in does not know which sources its alert was made from, so its rule decides. One of a counting, scheduled or first-sighting rule is shown only to a caller who may read all that the rule can.

**Test.** `a_limited_token_sees_a_stand_in_only_if_it_could_see_the_lost_alert` in `cli/tests/operation/access.rs`.
