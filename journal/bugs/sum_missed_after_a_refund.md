# A sum was missed once a refund had slid out

**Showed.** To a tester of counting, a model. With -50 at 0 s and 60 at both 30 s and 40 s, `sum >= 100` over a minute raised nothing, unless some line followed at 65 s.

**Cause.** Only windows that end at a match were tried, which is enough unless a value is negative.

**Fix.** Those that start just after a refund are tried too.

**Test.** `a_sum_is_met_once_a_refund_has_slid_out` in `rules/tests/rules/counting.rs`. The alerts' model demands those windows too.

**Cost.** Such a window waits for its end: see [sum_alerted_on_part_of_a_window.md](sum_alerted_on_part_of_a_window.md).
