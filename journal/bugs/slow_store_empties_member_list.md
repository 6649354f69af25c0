# A store that was slow for all emptied the member list

**How it showed.** With every request taking 3 s or more, all nodes said that they could not read the index. The leader resigned, and no node held a duty
until the store was quick again.

**Cause.** A node took itself for unable if its check timed out while the leader wrote twice. The check gave two reads in a row one limit of 5 s, and on
the leader the first queued behind other reads. Only a check that ended within 5 s cleared the verdict. A probing write was also given up after 5 s.

**Fix.** Each request is timed alone, and is late only after 5 s and three of the leader's writes. Probing writes overlap and are not given up.

**Test.** `a_store_that_is_as_slow_for_everyone_makes_no_node_unable`, from 2 s to 8 s a request.

**Guessed wrongly.** Timing the reads apart mended 3 s but not 4 s, and a read of the leader's own mended 4 s but not 5 s.
