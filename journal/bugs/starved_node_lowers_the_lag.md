# A starved node gave too low a lag

**Found by** a developer, a model.

**How it showed.** A drill on overloaded nodes once had a lag 2.2 s below a line's wait. Its history was not kept, so these causes come from reading the code.

**Causes.** A range counted as listed from the round in which it was chosen for every poll. If a discoverer's first round came seconds after its first listing began, the lag left those seconds out.
And the store's time was counted from when a reply was read, so a reply that lay unread for seconds made every file that much younger.

**Fix.** A newly chosen range stands for a listing as old as the others'. The latest that the store's time can be is counted from when the request was sent.

**Cost.** After a slow reply, a file that no earlier listing lacked may seem older by that reply's duration.

**Tests.** `a_round_that_comes_late_does_not_pass_for_a_listing` in `indexer/src/discovery/ranges_tests.rs`, and `a_reply_that_is_read_late_may_have_been_dated_at_once` in `store/src/clock.rs`.
