# An Azure `PT1H.json` that a longer blob replaces before it is fetched loses its records with no gap

**Found by** a tester (a model).

**How it showed.** An Azure blob named PT1H.json is listed, and a longer blob with other records replaces it before it is fetched. Its records are never indexed or judged, and the hunt is complete. Breaks "no name, size, date or sample counts as proof" (P130). Control: the same under another name is a gap.

**Cause**, as far as it was traced by reading the code of 0.5.0: indexer/src/discovery/reconcile/hourly_logs.rs:92.

**It stands.** It is narrower now. The longer blob is taken only if it would have had the listed size with fewer of its records, and any other leaves a gap. `a_flow_log_that_changes_just_before_a_fetch_is_a_gap_only_if_it_has_not_grown` shows that.
In the script the first three new records are exactly as long as the three that they replace, so Spoor is given what growth would give it. To call that a gap would fail every flow log that grows between its listing and its fetch: [26 of 200](../append-blobs.md#a-flow-log-that-grew-before-it-was-fetched) in one run.

**Test.** `known_issue_flow_log_replaced_before_its_fetch_leaves_no_gap`, which is expected to fail.
