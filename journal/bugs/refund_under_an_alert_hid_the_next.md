# A refund under an alert hid the next alert

**Showed.** To a tester of fixes, a model, with `sum >= 1000` over 24 h. 1000 alerted, -1 fell under that alert, and 1,000,000 after its span raised nothing for 21 hours, or never.

**Cause.** A regression of ef31bd9. Covered refunds stayed in the slide, so one became the window's first match, and the alert muted the window. They also counted without the covered payments that they undid.

**Fix.** One rule: a window starts at its first match that no alert covers, and must be met both with and without the covered ones. So these count only by their total, and only if that is negative.

**Not chosen.** Leaving out all covered matches brings back the false alert of [sum_alerted_on_part_of_a_window](sum_alerted_on_part_of_a_window.md). Counting covered refunds alone lets a payment of 5,000 and its refund hide the next 1,000.

**Test.** The model checked only at the end, and took any alert within a span as enough. After each file it now demands an alert for every sliding window that is over and met, and `the_same_holds_for_sums_with_many_refunds` failed. Also `what_is_under_an_alert_lowers_the_next_sum_only_by_its_net_refund`.

**Cost.** A sum [keeps covered matches](sum_kept_too_few_covered_values.md).
