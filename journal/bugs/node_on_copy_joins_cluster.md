# A node on a copy of the index joined the live cluster

**Showed.** It took duties there, found no alerts in its own bucket, delivered `Evidence lost` and moved the cursor.

**Cause.** The copy names the live leader and holds the key that nodes trust.

**Fix.** A starting node writes a token and knows of no leader until one has read that token, or it leads itself. On a copy it
sees the head stand still, takes over there, and tells nobody.

**Test.** `a_node_on_a_copy_keeps_apart_from_the_cluster_that_the_copy_names` in `catalog/tests/catalog/histories.rs`, and the simulation.
