# A receiver's pause was forgotten

**Found by** the tester of rules and alerts (a model), by reading.

**Showed.** After a restart, a change of node or `destination replay`, Spoor sent at once, despite an hour of `Retry-After` or a 410.

**Cause.** The pauses were only in memory, and any change to the destination's register ended them.

**Fix.** They are stored with the cursor, dated by the store's clock, with a hash of the settings that leaves out replays. A clock that is behind makes none longer than was asked.

**Test.** `a_pause_outlasts_its_node_and_a_replay_but_not_new_settings`.

**Cost.** A restart no longer ends a pause. `--replace` does.
