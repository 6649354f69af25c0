# While a batch of alerts is missing, a limited token is shown the stand-in of an alert that it may not see

**Found by** a tester (a model).

**How it showed.** While a stored batch of alerts is missing from the bucket, an analyst who is limited to one source is listed the stand-in of a first sighting that searched every source, with the hidden rule's ID and title, and can close it. The real alert is closed when the object is back (P202, P141, P73). Control: before the fault she neither sees the alert or its rule, nor can close it.

**Cause**, as far as it was traced by reading the code of 0.5.0: alerts/src/stand_in.rs:64 gives Counted::Nothing, so node/src/api/alerts.rs:231 may_see judges by the line's source alone.

**It stands.** No fix has been tried.

**Test.** `known_issue_stand_in_shows_hidden_alert_to_limited_token`, which is expected to fail.
