# An event ID of `1.0` met no rule of a category

**Found by** the tester of readers and connectors (a model).

**Showed.** pandas writes a column with a missing value as floats.

**Cause.** Routes compared text.

**Fix.** Every value of a route that is a number is compared as one.

**Test.** `requests_lookups_and_kubernetes_events_meet_the_rules_of_their_kind` in `rules/tests/rules/ocsf.rs`.
