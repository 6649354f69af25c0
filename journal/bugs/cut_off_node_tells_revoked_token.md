# A node that was cut off told a revoked token its status

**Found by** the review of known issues (a model), as K56.

**How it showed.** `/status`, `/metrics` and `/whoami` answered from memory while the store hung.

**Cause.** They checked the token against the last snapshot that the node had heard of.

**Fix.** A guard confirms a stored token with the store first, as listing queries does.

**Test.** `queries_are_listed_and_cancelled_or_refused_while_the_store_hangs` now makes these calls too.

**Cost.** One more read for each. While the store is down, a monitor with a stored token gets 503 after 5 s. The node's own token still gets the status.
