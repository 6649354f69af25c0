# A node that was checked once stopped at once

**Found by** the tester of the promises (a model).

**How it showed.** A node got SIGTERM just after its first good check of `/readyz`, and exited while its balancer still sent it searches.

**Cause.** The wait is four of the balancer's intervals, and one check shows none.

**Fix.** An address that has made fewer than four checks, the last within 15 s, gets the longest wait. A lone node does not wait for it, since the balancer has no other.

**Test.** `a_balancer_that_has_only_begun_to_check_gets_the_longest_wait`.

**Cost.** A node with peers takes 15 s to stop just after someone's first check.
