# A scheduled rule's list could be removed

**Found by** a tester (a model).

**Showed.** `list remove` succeeded, and the rule then judged no period.

**Cause.** A scheduled rule's lists were worked out apart from other rules', and were not reserved.

**Fix.** `Rule::lists` has them for every kind of rule. The duty reserves those of the rules that 0.5.0 saved. One that has lost its list already holds up no save.

**Test.** `a_list_stays_while_a_scheduled_rule_names_it` in `alerts/tests/alerts/scheduling.rs`.
