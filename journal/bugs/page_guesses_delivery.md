# A limited token was told that alerts have no destination

**Showed.** For a token limited to some sources, Alerts said "no destination" or "withheld" of every alert, whatever had become of it.

**Cause.** The node leaves delivery out for such a token, and the page took that for none.

**Fix.** The page says nothing of delivery unless `status` tells it of destinations.

**Test.** `limited.test.js`.
