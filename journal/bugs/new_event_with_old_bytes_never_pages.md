# An undated object that returns to the text which it had when its source was added alerts only as historical

**Found by** a tester (a model).

**How it showed.** A state file with no time says "auditing disabled" when its source is added. It changes, and later says so again. Spoor records that as a new match, but as a historical one, so it is never sent. That breaks P38 and the brief's fourth promise. In the control the first text lands just after `source add`.

**Cause**, as far as it was traced by reading the code of 0.5.0: indexer/src/discovery/baseline.rs:reason_for and names: the baseline knows an object by key, ETag and size only, for ever (reconcile.rs:tasks, last arm).

**It stands.** No fix has been tried.

**Test.** `known_issue_new_event_with_old_bytes_never_pages`, which is expected to fail.
