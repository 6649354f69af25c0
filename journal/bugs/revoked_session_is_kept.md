# A revoked session of a role is kept for half its life

**Found by** a tester (a model).

**How it showed.** By reading: requests would be denied for up to 30 minutes.

**Cause.** Only `ExpiredToken` and its like discarded a session. A revoked one gets a plain `AccessDenied`.

**Fix.** A lasting refusal has a session renewed in the background, if it is at least 20 s old. Requests for versions and uploads do not count, since many roles lack those permissions.

**Test.** `one_fetch_serves_all_and_is_renewed_before_it_ends_and_outlasts_failures`, for the renewal. No test shows it with a server.
