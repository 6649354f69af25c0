# An access log's user moved the client

**Showed.** A user with a space gave the wrong `client_ip`, and one with a bracket no fields.

**Cause.** The line was split from the right, at its first bracket.

**Fix.** The time is the bracket before the request, and the client the first address before a lone dash.

**Test.** `an_access_logs_user_may_hold_anything` in `records/tests/reading/own_fields.rs`.
