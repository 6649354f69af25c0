# `status` underflowed just after a restart

**Found by** CI.

**How it showed.** `logs_that_logrotate_renames` failed 2 of 17 runs: a new node closed a request for `/status`. A release build would have shown about 2^64 pending files.

**Cause.** A source's unnoted files were subtracted from its pending ones, and were more. The first guess, that another test had killed the node, was wrong; its log had the panic.

**Fix.** The difference stops at zero. Why the two counts disagree is not traced.

**Test.** That test, by chance only.

**Cost.** None.
