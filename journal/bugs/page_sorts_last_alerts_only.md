# Alerts were sorted among the last 2,000 only

**Showed.** After a backfill the top row of "Newest first" was 20 days old, and a critical alert never showed under "Highest level first".

**Cause.** The node lists alerts in the order recorded, and the page read 2,000.

**Fix.** The page reads all that pass the node's filters, 5,000 at a time, keeps only the first few thousand of the order, and says "so far"
until it is done. Later it reads only new ones. Opening the view so costs a read of every alert. Sorting in the node would save the transfer
but not the read, since alerts have no index by time.

**Test.** `alerts.test.js`, "the order and the text filter are of all alerts, not of those recorded last".
