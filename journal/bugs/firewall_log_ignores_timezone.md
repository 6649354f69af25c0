# Windows Firewall's log ignored the timezone

**Showed.** Its local times were read as UTC.

**Cause.** All W3C logs were taken to be in UTC.

**Fix.** `#Time Format: Local` switches the header to a format that leaves the zone to the source.

**Test.** `a_w3c_log_may_say_that_its_times_are_local` in `records/tests/reading/own_times.rs`.
