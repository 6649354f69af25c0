# A change that is refused for its role leaves no audit record

**Found by** a tester (a model), by reading.

**How it showed.** A reader could try every administrative call, and `_audit` showed none of it.

**Cause.** Handlers check the role before they record.

**Fix.** One layer around all changing routes records each 403 as `refused`, with the method and the route. The path and body are left out, since they may hold a secret.

**Test.** `a_change_beyond_the_callers_role_is_recorded_without_what_it_asked` in `cli/tests/operation/audit.rs`.
