# A second reading of the work for the large estate

A tester (a model) who wrote none of it ran the promise check on f30defc1, and read each existing test whose demand had changed.

## The runs

Four and ten nodes ran under kills, stops, pauses, the store's faults, stampedes and damaged segments, and were upgraded from the real 0.5.0, calm and under faults. No line or alert was lost, doubled or stale.
With commits larger than [the head's bound](bounded-head.md) and seven faults of the leader, none of 4,621 reads was stale.

Every judged run failed on one regression: a fresh cursor was refused after any order to index again. It came from the fix of [later_page_shows_erased_line](bugs/later_page_shows_erased_line.md), and is mended by 7e821faf, which this tester did not run.
Two runs with ten nodes had no verdict, since the lab ran out of file descriptors.

## The tests

All are as strict as they were, but for these.

| Test | Verdict | Done |
|---|---|---|
| `a_stalled_worker_is_hedged_and_a_quiet_node_replaced` | Weaker. It no longer demands that a dead node's slice is replaced promptly once the budget is overdrawn, and a new test demands 7 s with no replacement after a false alarm | It is [a trade](needless-hedges.md) that costs only time, and is in the known issues |
| `a_column_of_victims_gives_no_indicators_in_silence` | It passes by a warning, which is no fix | A stricter twin is expected to fail |
| Two tests of URLs with a remark | They demand the true URL, but accept one more indicator, with a warning | Nothing |
| `every_spelling_of_ipv6_is_found`, and the oracle | Exact, but both copy the product's new rule | Nothing |
| The stand-in's MD5 ETags | True to S3, but they and not the product end the case of [growing_object_leaves_false_gap](bugs/growing_object_leaves_false_gap.md) | The bug is listed as standing |
