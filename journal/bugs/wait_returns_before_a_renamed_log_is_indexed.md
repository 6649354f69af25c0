# A wait returned before a renamed log was indexed

**Found by** a tester (a model).

**How it showed.** A log was rotated while `status --wait` waited for it. The wait returned, and the next hunt was complete and empty.

**Cause.** A wait held keys. The file under its new name counted as one that had landed later.

**Fix.** Whoever waits for a local file also waits for each file to which its lines pass, whether a listing or the search for a lost file finds that. A listing that misses a name between reading its folder and looking at it walks again.

**Test.** `a_log_that_listings_find_under_new_names_holds_its_waiters_until_it_is_read`, `the_file_that_has_a_lost_logs_lines_holds_its_waiters_whenever_it_is_listed`.
