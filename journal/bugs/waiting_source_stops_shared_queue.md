# A source whose objects cannot be fetched stops the reading of an SQS queue that it shares with others

**Found by** a tester (a model).

**How it showed.** Two sources share an SQS queue, and the objects of one can be listed but not fetched, as when its KMS key is unavailable. Once 1,000 of its messages are held, Spoor stops reading the queue and shows no queue error, so a new file of the sound source goes unindexed and raises no alert. Breaks discovery.md ("A source that fails holds up no other") and the two minutes for an alert; with 300 waiting files the sound source alerts at once.

**Cause**, as far as it was traced by reading the code of 0.5.0: indexer/src/discovery/sqs.rs:297,349: only messages that a source refuses are capped at 500; those whose files merely wait take all 1,000 places, and polling stops with no queue_error.

**It stands.** No fix has been tried.

**Test.** `known_issue_waiting_source_stops_shared_queue`, which is expected to fail.
