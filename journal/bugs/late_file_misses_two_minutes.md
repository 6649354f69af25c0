# A late file can miss its two minutes

**Showed.** In a source of 600,000 keys with no notifications, most late files under old prefixes had not alerted after two
minutes.

**Cause.** Only the sweep finds them, at two pages a second.

**Fix.** None. Any range may get one, so all must be listed in two minutes. For 730 million keys that is 6,750 listings a
second, about $88,000 a month. A quicker sweep would only move the size at which it fails. Notifications meet the limit, and
the Prometheus rules now watch the late lag.

**Test.** `known_issue_late_file_misses_two_minutes` in `indexer/src/discovery/pace.rs`.
