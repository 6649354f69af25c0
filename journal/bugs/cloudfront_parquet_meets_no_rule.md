# CloudFront's Parquet met no web rule

**Found by** the tester of readers and connectors (a model).

**Showed.** The same request alerted as JSON. Route 53's JSON met no `dns` rule, though its OCSF did.

**Cause.** Only names with hyphens were claimed, and a table has `cs_uri_stem`.

**Fix.** A family spells every W3C name with underscores. Route 53's names are mapped.

**Test.** `requests_lookups_and_kubernetes_events_meet_the_rules_of_their_kind` in `rules/tests/rules/ocsf.rs`.
