# A late file can miss its two minutes

**Showed.** In a source of 600,000 keys with no notifications, most late files under old prefixes had not alerted after two
minutes.

**Cause.** Only the sweep finds them, at two pages a second.

**Fix.** In part. A sweep now ends in 100 s wherever the budget of 18 listings a second allows, which is up to 1.6 million keys in one
source. That costs up to $234 a month in place of $26.

Beyond that it stands. Any range may get a late file, and S3 has no listing of what is new, so every key must be listed every 100 s.
A listing gives 1,000 keys, of which a range holds 900 so that it can grow, in about 300 KB of XML:

| Keys | Listings a second | XML a second | A month |
|---|---|---|---|
| 1.6 million | 18 | 5 MB | $234 |
| 3.65 million (a 200th of Harborline's year) | 41 | 12 MB | $530 |
| 730 million (all of it) | 8,100 | 2.4 GB | $105,000 |

These are calculated. The last row is over the 5,500 reads a second that S3 promises for a prefix, and seven times the 350 MB a second of
the logs themselves. Between the first and the last, only the budget is in the way. Notifications meet the limit for under $100 a month,
and the Prometheus rules watch the late lag.

**Tests.** `a_late_file_is_found_in_time_wherever_the_budget_for_sweeps_allows` and `known_issue_late_file_misses_two_minutes` in
`indexer/src/discovery/pace.rs`.
