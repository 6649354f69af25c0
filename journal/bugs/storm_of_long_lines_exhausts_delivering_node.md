# A storm of long lines exhausted the delivering node

**Found by** a tester (a model).

**Showed.** 8,000 lines of 20 kB met eight rules, for eight slow webhooks. The node ran out of its 4 GB, and again after each restart.

**Cause.** A turn was bounded by its count of alerts and held all their lines, for eight rules of each destination at once.

**Fix.** A turn keeps IDs and what its messages can show. What is fetched, unpacked and kept has a budget on the node. See
[the decision](../budgets-of-delivery.md).

**Tests.** `a_storm_of_long_lines_reaches_many_destinations_in_little_memory` in `alerts/tests/memory.rs`, and
`destinations_that_hang_in_a_storm_hold_up_no_other` in `alerts/tests/alerts/overload.rs`, which guards the budget's reserves.

**Cost.** A turn unpacks one section at a time, and a large one on another thread. The time that this costs was not measured.
