# Alerts and Health showed states that no longer held

**Showed.** One stalled request froze Alerts. Delivered alerts stayed pending or withheld. Health named a mended file, said "Nothing needs
attention" under the banner of a hung node, and blamed the logs when the index could not be written.

**Cause.** Reads of alerts had no time limit, and went back only to the oldest pending one among the last 2,000. Files were listed again
only when their count changed. The verdict came from the last status, however old. One sentence served every cause of delay.

**Fix.** A read that falls silent is given up, reported and tried again with twice the patience. The delivery of every alert shown is read
again when the counts change. Files are listed again every 10 seconds. Without a status, health is not known.

A plain file that ends inside `{"Records":[` was indexed with no word, so Health had nothing to show. The reader now counts its last record
as not wholly read, which Health shows as a warning of the source.

**Test.** `health.test.js`, and the tests of a stalled request and of delivery in `alerts.test.js`.
