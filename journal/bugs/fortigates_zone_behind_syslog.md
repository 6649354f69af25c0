# FortiGate's zone was ignored behind a syslog header

Found by a tester of the clients and connectors, a model.

**How it showed.** `Mar  1 13:07:00 fw date=2026-03-01 time=13:07:00 tz="+0300"` had the time 13:07 UTC, three hours late.

**Cause.** The header's time always won, even with no zone.

**Fix.** If the header has no zone and no program, and the message starts with `date=` and has `logid`, the event's own date, time and zone count. Putting the header's time in that zone would be wrong behind a relay that has another.

**Test.** `fortigates_zone_counts_behind_a_header_that_has_none`.
