# A queue that refused a node's clock or session went on refusing

**Found by** the tester of outside services (a model), from the code.

**How it showed.** SQS refuses a clock that is five minutes off, and S3 only at fifteen. Such a node never read its queue.

**Cause.** Only S3's refusals set the clock for signing, or discarded a session that had ended.

**Fix.** A queue's do too.

**Test.** `a_queue_that_refuses_this_clock_is_read_by_its_own`. The session has no test of its own.

**Cost.** None.
