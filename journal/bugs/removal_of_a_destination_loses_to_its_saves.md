# On a slow store, `destination remove` and `replay` take a minute or more

**Found by** a tester (a model).

**How it showed.** They took 7 to 60 s. In simulation, with writes of 700 ms and busy delivery, they took up to 51 s, and with writes of 3 s up to 126 s.

**Cause.** Both swap the cursor, which delivery saves again as soon as its last save has ended.

**Fix.** A change that a save has overtaken writes the destination's settings again as they are, which no save can overtake. Delivery then neither sends nor saves until the change has come, or eight saves' time has passed. No stored shape changes, and a node of 0.5.0 simply does not give way.

**Test.** `a_replay_and_a_removal_get_past_the_saves_of_busy_delivery_on_a_slow_store`.

**Cost.** If the node that asked dies, that destination stands still for 3 s, or for eight saves' time if that is longer.
