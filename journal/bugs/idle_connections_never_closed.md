# Idle connections were never closed

**How it showed.** HTTP/2 connections that made no request, and needed no token, took every file descriptor for good.

**Cause.** Only HTTP/1 had a timer, and only for headers.

**Fix.** A connection is closed after 30 s in which the node owes it nothing, or after an hour with an answer that it does not read. Once clients hold
half the descriptors, those times are 1 s and 30 s. A quiet feed counts as work.

**Test.** `crates/node/src/server.rs`, `a_connection_that_does_nothing_is_closed_but_a_quiet_feed_is_not`.

**Also.** HTTP/2's own keep-alive does not help, since any library answers its pings.
