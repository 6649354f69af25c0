# Removing a source was slow while its store failed

**Found by** a tester (a model).

**How it showed.** `source remove` took 29 s under 503s.

**Cause.** It tries each file, to warn of lines that only the index has, and each 128 waited out their own retries.

**Fix.** After the first read that fails, the other files count as away.

**Test.** `the_check_before_a_removal_does_not_wait_out_a_failing_store_for_each_file`.

**Cost.** It may then ask for a confirmation that was not needed.
