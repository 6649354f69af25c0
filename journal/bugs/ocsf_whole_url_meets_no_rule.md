# OCSF's whole URL met no web rule

**Found by** the tester of readers and connectors (a model).

**Showed.** An event with only `url_string` raised no alert.

**Cause.** Only the path and the query were mapped.

**Fix.** `url_string` and `text` are read as a load balancer's URL is. The agent, referrer and host are also sought among the headers. `cidr` and an anchored `re` find a value in a list that the lake has joined.

**Test.** `requests_lookups_and_kubernetes_events_meet_the_rules_of_their_kind` in `rules/tests/rules/ocsf.rs`.
