# An upgrade pages for an old burst if a newly read line completes it

**Found by** a tester (a model).

**How it showed.** Hours ago, three failures landed live, of which 0.4.0 read the last two as one record, so a threshold of three was not met. The upgrade reads them anew, and pages the on-call for that old burst. Breaks "new matches are historical". Control: a plain rule's new alert for the same lines is historical.

**Cause.** A window is live if any of its matches is, and counting could not tell a match of a new reading from one of a backfill.

**Fix.** The tally says that only a new reading found it. Such a match makes the live matches around it historical, unless they still await a verdict. A later live match in that window still pages. [Why](../matches-read-again.md).

**Test.** `a_window_that_only_a_new_reading_completes_is_historical` and `live_matches_that_await_their_verdict_or_come_later_still_page`.

**Cost.** The same tally. Live matches of a window that does not fit in memory stay live.
