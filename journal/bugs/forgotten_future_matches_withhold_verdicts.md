# Forgotten matches with future dates withhold verdicts (open)

**Showed.** A tester, a model, suspected it, and a simulated node confirmed it. A group with matches on nine future days forgot them a day later. A window between the two nearest days then got no `lt` verdict, and was counted in `not_judged`.

**Cause.** A group has room for eight ranges of forgotten time, and the nearest two are joined.

**Options.** None was built. More ranges only move the limit. Keeping a match until its date has passed lets one line dated 2099 hold every later alert batch from expiring. Joining the farthest ranges first only postpones it.

**Test.** `known_issue_forgotten_future_matches_withhold_verdicts`, in `alerts/tests/alerts/counting/cases.rs`.
