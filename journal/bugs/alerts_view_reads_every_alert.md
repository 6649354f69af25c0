# The Alerts view reads every alert (open)

**How it showed.** Opening the view streams every alert that passes its filters.

**Cause.** It must sort them all by time or level, and alerts have no index by either.

**Open.** The answer is right, and says "so far" until it is whole; the fault is its speed. A node lists 200,000 alerts in 0.5 s, as 70 MB.
Sorting in the node would save that transfer only for the orders that it knows, and not under the text filter. It would still read every alert,
since a batch's summary holds no times. To read fewer needs those in a new stored format, which the batches already stored would lack.

**Test.** `crates/node/page/test/alerts.test.js`, `known_issue_alerts_view_reads_every_alert`, which is expected to fail.
