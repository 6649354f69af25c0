# Plans of rules had no bounds

**Showed.** `POST /rule-plans` took any number of rules, and eight large plans were worked on at once, for 24 s.

**Cause.** It took neither the turns nor the limit of `/rule-tests`, which does the same work.

**Fix.** It shares both: two at a time, and 10,000 rules.

**Test.** `a_plan_of_too_many_rules_is_refused`. The turns have no test of their own here.
