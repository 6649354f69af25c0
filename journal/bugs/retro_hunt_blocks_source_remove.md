# After any retro-hunt, removing a nested source never returned

**Found by** a tester of the operator's tools (a model).

**How it showed.** The node tried about 2,500 commits a second. The memories that it leaves to the source around it have no version of the lists.

**Cause, fix and test** are those of [the source with a retention](retro_hunt_stops_source_with_retention.md).
