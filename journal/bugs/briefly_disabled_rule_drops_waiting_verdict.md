# A waiting window lost its verdict when its rule was off for a moment

**Found by** the developers (models), as a known issue.

**Showed.** The alert never came, though no line had landed meanwhile. Stored matches that could not be read did the same.

**Cause.** Such windows were marked as doubted for good. Those that opened later were not marked at all, and could alert falsely.

**Fix.** The lines are searched for, in both cases. The marks are gone.

**Test.** `a_window_that_waits_is_judged_on_all_its_lines_after_its_rule_was_off_seen_or_not`, `matches_that_were_lost_unread_are_not_taken_for_none`.
