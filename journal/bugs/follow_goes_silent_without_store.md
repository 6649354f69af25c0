# A feed of alerts went silent when its node lost the store

**Found by** the tester of clients (a model).

**Showed.** `alerts --follow` stayed open and printed nothing while other nodes recorded alerts.

**Cause.** The feed waited for its reads without limit.

**Fix.** A feed checks every 5 s what `/readyz` does, and ends with an error after three failures in a row. That costs a conditional read each time.

**Test.** `a_feed_ends_when_its_node_has_lost_the_catalog`.
