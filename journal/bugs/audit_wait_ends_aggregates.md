# Waiting for the audit record ended aggregates that were being read

**How it showed.** Under load and hung writes, nine aggregates and sweeps ended with "nobody read the answer", though their clients were reading. The
promise check's histories showed it; its judge accepts such an error.

**Cause.** The fix of [audit_loses_last_searches](audit_loses_last_searches.md) let a search run while its record was uploaded, and held its answer
back. To the search, that is a client that has stopped reading.

**Fix.** The search begins once its record is stored. So that a node which has lost the store still refuses soon, an upload that takes over 200 ms is
raced by a look at the catalog.

**Test.** `crates/cli/tests/operation/audit.rs`, `a_search_does_not_run_while_its_record_waits`. It shows the cause. Two tests of the symptom, with
many aggregates behind a slow upload, passed without the fix: the outlet fills only if the search is slow too.
