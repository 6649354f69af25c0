# A slow batch was leased again for ever

**Showed.** A batch that took longer than the age of orphans was refused, and came back at the same size.

**Cause.** A refusal put the files back as they were.

**Fix.** A file that comes back joins a batch of at most half the size. After errors that holds four times, so that an outage
does not end in a flood of tiny batches.

**Test.** `a_batch_that_comes_back_whole_is_leased_again_in_halves` in `indexer/src/dispatch/lease_queue.rs`.
