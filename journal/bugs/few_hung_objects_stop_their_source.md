# Six objects whose reads hung stopped their source

**Found by** a tester (a model).

**How it showed.** A sound new file of the same source raised no alert for minutes.

**Cause.** The source was taken to hang, and its files were tried first in, first out, a minute for each.

**Fix.** A file that has not been tried goes first, and clears its source. [The hung ones stay apart](../quarantine.md). The first new file can still wait for the try that is under way.

**Test.** `a_few_files_that_hang_hold_up_a_new_one_of_their_source_for_one_try_at_most`, in `dispatch/lease_queue.rs`.
