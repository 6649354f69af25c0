# A new correlation moved its input's mutes

**Found by** the tester of rules and alerts (a model).

**Showed.** A quiet threshold missed one alert and raised another inside its mute, once a correlation joined it with a busy one.

**Cause.** The shard rebuilt all its windows for the busy rule's copy, and a threshold that is read was judged anew, not in the order of arrival.

**Fix.** Only the new copies are rebuilt. In any rebuild, a threshold that alerts by itself takes its mutes from its recorded alerts.

**Test.** `neither_a_copy_nor_a_rebuild_moves_the_mutes_of_a_threshold_that_is_read`.
