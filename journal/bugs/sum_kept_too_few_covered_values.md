# A sum kept only 1,000 of the values under its alerts

**Found by** the developer of [the fix that set the limit](refund_under_an_alert_hid_the_next.md), a model.

**Showed.** With `sum >= 100`, 3,000 small payments under an alert pushed out a refund of 5,000, and the next payment raised a false alert. If they pushed out a payment, its refund hid a true one.

**Fix.** A group that has a refund keeps all its values, within the budget of all rules. One that has none keeps 2,000 covered ones. Past that it adds up those in each thousandth of a span, at the time of the first, and only then drops the oldest. Both can only understate a sum.

**Not chosen.** Keeping all in every group. A sum of bytes never has a refund, and one host with 1,000 lines a second would take 7 GB a day after it had alerted.

**Test.** `thousands_of_values_under_an_alert_push_out_neither_a_refund_nor_its_payment`. `a_flood_of_payments_under_an_alert_does_not_fill_the_memory` guards the other side.

**Cost.** A flood with refunds takes 80 bytes a value after its alert, as before it.

Dropping the oldest [hid an alert](late_refund_lacked_its_payment.md), so they are packed now.
