# An undated object that returns to an earlier text raises no new alert

**Found by** a tester (a model).

**How it showed.** With default settings, an object with no time says "auditing disabled", then "enabled", and later "disabled" again. The second event raises no alert and is not shown, in a complete answer. That breaks the brief's fourth promise, and known-issues' "both are shown, and alert". In the control the same file is in a directory.

**Cause**, as far as it was traced by reading the code of 0.5.0: indexer/src/pipeline/identity/evidence.rs:is_shown_by_start takes is_put_back for proof, also for a text with no time.

**It stands.** No fix has been tried.

**Test.** `known_issue_state_that_returns_raises_no_alert`, which is expected to fail.
