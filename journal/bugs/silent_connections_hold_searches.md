# Silent connections to the store held searches after the fault had ended

**Showed.** A proxy dropped all that was sent on its open connections, and on those opened in the next 8 s. Searches on three nodes waited up to 23 s more.

**Cause.** A request waited 30 s for its connection. Its hedges took the next idle connections, which were as dead, until their budget was spent.

**Fix.** `store/src/s3/overtake.rs`: one late request at a time is sent again on a new connection. If it is answered first, the other late ones follow, and
the process closes its idle connections. A shorter timeout would fail for good on a slow store, and the kernel's notices nothing while a proxy acknowledges the bytes.

In six runs on a machine with four to eight times more work than cores, the longest wait after the fault was 3 to 10 s, against 8 and 23 s in two runs before.
One run also refused eight searches up to 11 s after it, for a reason that was not recorded. The runs should be repeated on an idle machine.

**Cost.** A store that takes over 2 s gets one more request every 3 s from each pool of connections, which also opens its connections anew.

**Limits.** A reply that falls silent midway, and an upload of over 64 KiB, are left to their hedges, which now find new connections.

**Test.** `requests_get_round_connections_that_have_fallen_silent` in `store/tests/replies.rs`, and the module's own on simulated time.
