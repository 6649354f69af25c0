# A format is lost after an unusual prefix

**Showed.** LEEF after Carbon Black's `reason=watchlist.hit`, CEF after four header words, and a request after `x=1` came out as text.

**Cause.** Such a prefix may be the start of a message in which a client wrote the rest.

**Fix.** In part. Carbon Black's reason counts as header. Any one word may stand before a request's address, since a client chooses a host's name or a forwarded list and could hide its request so. Other pairs and longer headers still need the source's `format`: `user=a CEF:...` looks the same, and letting a client redate a line was worse.

**Test.** `an_event_follows_carbon_blacks_reason`, `any_one_word_may_stand_before_a_requests_client`; open: `known_issue_format_lost_after_unusual_prefix`.
