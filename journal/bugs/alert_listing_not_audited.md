# Alerts were listed with no audit record

**Found by** a tester of access, a model.

**Showed.** While the log could not be written, 300 refused searches of 250 KB filled its queue. A listing of alerts
then went ahead, and its record never came.

**Cause.** The listing dropped the entry that said that its record had been refused.

**Fix.** Its record is short and has 64 MiB of room that no other kind can take. Past that, the listing is refused.
The records of listings and of surrounding lines now hold their ranges too.

**Test.** `alerts_that_are_listed_while_searches_fill_the_queue_are_recorded`.

**Cost.** After at least 40,000 listings during one outage of the log, further ones get 429.
