# `list(feed)` stalled on a line with thousands of listed addresses

**Found by** a tester (a model).

**How it showed.** A line of 2 MB with 16,000 of them gave a partial answer after 30 s.

**Cause.** `Record::text` scanned the whole line again for each address that was found.

**Fix.** A developer had found the same cause in a profile. The scan is made once for a record.

**Test.** `a_long_line_is_not_gone_through_again_for_each_listed_address_in_it`.
