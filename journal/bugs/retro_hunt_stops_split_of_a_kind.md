# After any retro-hunt, splitting off a kind never ended

**Found by** a tester of the operator's tools (a model).

**How it showed.** Answers stayed partial, and the node wrote over 100 segments a second that were never committed. The entries that move to the new source keep their old version of the lists.

**Cause, fix and test** are those of [the source with a retention](retro_hunt_stops_source_with_retention.md).
