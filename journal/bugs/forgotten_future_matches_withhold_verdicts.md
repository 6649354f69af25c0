# Forgotten matches with future dates withheld verdicts

**Showed.** A tester, a model, suspected it, and a simulated node confirmed it. A group with matches on nine future days forgot them a day later. A window between the two nearest days then got no `lt` verdict, and was counted in `not_judged`.

**Cause.** A group had room for eight ranges of forgotten time, and the nearest two were joined. Over time the widest gaps of the past filled that room, so even one future date could be joined across the present.

**Fix.** Gaps are counted for the whole rule, and those ahead apart from those that are past. The node's clock tells them apart. If it is wrong, other gaps are closed, and no verdict becomes false.

**Not chosen.** Keeping a match until its date has passed lets one line dated 2099 hold every later alert batch from expiring.

**Test.** `forgotten_matches_of_many_dates_withhold_no_verdict_between_them`, and `what_is_forgotten_of_the_past_and_of_future_dates_is_not_joined_across_the_present`.

**Cost.** Up to 128 KiB more for a rule. It keeps 8,192 gaps ahead, or 8 once its windows were lost and rebuilt. Past that the narrowest close, and `not_judged` counts their windows.

**Open.** `known_issue_thousands_of_future_dates_withhold_a_verdict`. Any bound on that memory has such an input.

**Since then** this fix was replaced, and what was open ended: [counting never forgets](../counting-never-forgets.md).
