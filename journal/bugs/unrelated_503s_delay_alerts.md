# Unrelated 503s delayed alerts

**Showed.** With a third of reads failing with 503, a node slowed to two a second.

**Cause.** Every 503 was taken for throttling, and the rate falls until about a tenth are refused.

**Fix.** A 503 that is not `SlowDown` lowers the rate only to a tenth of the top. Learning the share that slowing does not
cure was rejected: among thousands of workers at a true limit, no one process's slowing lowers it either.

**Test.** `refusals_that_do_not_blame_the_rate_slow_a_process_only_so_far` in `store/src/traffic.rs`.

**Limits.** A store that says `SlowDown` at random is still obeyed.
