# One source's failing files kept another's from being indexed

**Found by** a tester (a model).

**How it showed.** A hundred objects could not be fetched, as when their KMS key is unavailable. A sound source's file that was found 12 s late raised no alert for as long as that lasted.

**Cause.** Each retry came back with its first rank, so it was always ahead in the queue of late files.

**Fix.** [Failing files are kept apart](../quarantine.md), in both lanes.

**Test.** `files_that_keep_failing_hold_up_no_other_of_any_source_or_lane` and `failing_sources_take_turns_on_a_share_of_the_threads_until_one_recovers`, in `dispatch/lease_queue.rs`.
