# Syslog's zone was taken for its host

**Found by** the tester of readers and connectors (a model).

**Showed.** `Mar  1 13:00:00 MSK fw1 :` was three hours off, and no guess.

**Cause.** After a time with no year, all zones but twelve were dropped, since a host may have such a name.

**Fix.** It is the zone if a host and a tag follow. Otherwise the time is a guess, which the source's `timezone` settles. So a host that really is called `MSK` needs that setting now. The [fifth edition](../fifth-edition.md) brings it to old files.

**Test.** In `records/tests/reading/fourth_edition.rs`: the first two.
