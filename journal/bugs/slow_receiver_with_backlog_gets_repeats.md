# A slow receiver with a backlog spends 40% of its work on repeats

**Found by** a tester (a model), in a soak.

**How it showed.** A webhook with one worker needs 3 s a message, and 300 rules have fired. 24 of 60 messages were repeats. Nothing is lost.

**Cause.** `delivery/silence.rs` allows one more request for every two that are accepted, and does not recall how many timed out.

**It stands.** No fix has been tried. The number should stop growing while replies take most of their time limit.

**Test.** `known_issue_a_slow_receiver_is_not_soon_given_as_many_requests_as_timed_out`, which is expected to fail.
