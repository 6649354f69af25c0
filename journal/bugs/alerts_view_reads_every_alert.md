# The Alerts view reads every alert (open)

**How it showed.** Opening the view streams every alert that passes its filters.

**Cause.** It must sort them all by time or level, and alerts have no index by either.

**Fix.** None tried.

**Test.** `crates/node/page/test/alerts.test.js`, `known_issue_alerts_view_reads_every_alert`, which is expected to fail.
