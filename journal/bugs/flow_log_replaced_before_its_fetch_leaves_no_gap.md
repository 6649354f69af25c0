# An Azure `PT1H.json` that a longer blob replaces before it is fetched loses its records with no gap

**Found by** a tester (a model).

**How it showed.** An Azure blob named PT1H.json is listed, and a longer blob with other records replaces it before it is fetched. Its records are never indexed or judged, and the hunt is complete. Breaks "no name, size, date or sample counts as proof" (P130). Control: the same under another name is a gap.

**Cause**, as far as it was traced by reading the code of 0.5.0: indexer/src/discovery/reconcile/hourly_logs.rs:92.

**It stands.** No fix has been tried.

**Test.** `known_issue_flow_log_replaced_before_its_fetch_leaves_no_gap`, which is expected to fail.
