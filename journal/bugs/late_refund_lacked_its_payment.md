# A late refund counted without its payment, and hid an alert

**Found by** the developer of [the limit on covered payments](sum_kept_too_few_covered_values.md), a model.

**Showed.** With `sum >= 100`, a payment of 5,000 lay under an alert, and 3,000 more alerted after it. Its refund then came late, and took the next payment's alert away.

**Cause.** A group without a refund kept only 2,000 covered payments.

**Fix.** The older ones are packed, with their exact times and amounts, and count against the budget. They start no window, so they are never made matches again: a window whose covered values are negative asks for their sum between its ends.

**Not chosen.** Keeping the largest passes the test and fails on equal amounts. Keeping a total for each alert turns the missed alert into a false one. Keeping all as matches takes 80 bytes each, and reading the recorded matches again takes a day of them for one refund.

**Tests.** `a_late_first_refund_counts_with_its_payment`, `it_counts_with_just_the_payments_of_its_window_however_many_came_since`, `every_sum_is_exact_whatever_the_order_of_adding`. The model's sums also passed with the limit set to 2.

**What that broke.** A tester of fixes, a model, followed a large refund with 200,000 payments, and every counting rule stood still for 11 s, and again for each late line. Each window added up the packed payments anew.
Now each end of the window keeps a running total, and unpacks nothing into memory. Test: `windows_after_a_refund_do_not_each_add_up_the_packed_payments`.

**Cost.** A flood under an alert takes about ten bytes for each instant, where it took 160 kB in all, and its group is stored whole in each round that changes it. That is under 1 MB a day if times are whole seconds,
and some hundreds of MB at 1,000 distinct instants a second. If memory runs out, packed payments go before any live match, and `forgotten_early` says so.
Those of a removed source go, 1,024 at a time, when a later source brings historical matches of their time.
