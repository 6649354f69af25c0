# One denied source stopped a shared queue

**Found by** the tester of outside services, and the tester of formats (a model).

**Showed.** No other source's message was received: on a FIFO queue at once, and on a standard one after 1,000.

**Cause.** A message was held until its source took it, whatever the refusal.

**Fix.** Such messages get half of the places, and further ones are let go, to come back later. A FIFO queue cannot pass them by, so after 25 s of refusals they are deleted, and the source is polled as if it had no notifications. A backlog still holds its messages.

**Test.** `the_messages_of_a_source_that_fails_hold_up_no_others` in `indexer/tests/indexing/shared_queue.rs`.
