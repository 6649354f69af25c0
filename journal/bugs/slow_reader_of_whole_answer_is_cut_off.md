# A long answer was cut off for a slow reader

**Showed.** A client that read the reply of `/sweep-lists` steadily at 80 kB a second lost its connection after 30 s.

**Cause.** The closing of [idle connections](idle_connections_never_closed.md) gave its hour only to streams. An answer that
is made at once counted as sent.

**Fix.** Any answer of over 16 KiB has that hour.

**Test.** `a_long_answer_that_is_made_at_once_waits_for_a_slow_reader` in `crates/node/src/server.rs`.
