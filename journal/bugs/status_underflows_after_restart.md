# `status` underflowed just after a restart

**Found by** CI.

**How it showed.** `logs_that_logrotate_renames` failed 2 of 17 runs: a new node closed a request for `/status`. A release build would have shown about 2^64 pending files.

**Cause.** A source's unnoted files were subtracted from its pending ones, and were more. The first guess, that another test had killed the node, was wrong; its log had the panic.

**Fix.** At first the difference only stopped at zero. The counts disagreed where a name had two waiting versions, as when a new discoverer inherits the one before a rotation: pending counted one, and unnoted both. They now go over the same files.

**Test.** `no_more_files_are_unnoted_than_pending_when_a_name_has_had_several`.

**Cost.** None.
