# A segment that was rebuilt during a round swallowed a first sighting

**Found by** a tester of the core (a model).

**How it showed.** A segment was lost and rebuilt while a rule with `first_seen` judged a new user. That user never alerted, and nothing said so.

**Cause.** A search that meets a collected segment starts again on the newest snapshot. It did so even if its caller had given it one, so the user's second line passed for history.

**Fix.** Such a search fails, and its caller starts its whole round anew. A subsearch and its outer query can thus no longer part either.

**Test.** `one_that_was_given_its_snapshot_fails_and_shows_no_later_line`.

**Cost.** A query with a list or a subsearch gets 503 in that case, where it started again by itself.
