# An unannounced file waited 140 s behind a hung listing

**How it showed.** One simulation seed of 5,000: a notification was lost while the listings of the source's node hung, and the alert took 127 s.

**Cause.** Three waits in a row: the poll of a source that has notifications (90 s), the listing's timeout (30 s), and 20 s of failure before the decline.

**Fix.** A listing that has had no reply for 20 s declines the duty at once. It still runs to its timeout, for a node that keeps the duty.

**Test.** `an_unannounced_file_behind_a_hung_listing_is_found_within_two_minutes`. The seed, 9101485, no longer dealt those faults, and so shows nothing.

**Rejected.** Counting the 20 s from the listing's start, once it has timed out, still gives 120 s. A shorter timeout would fail slow servers for good.
