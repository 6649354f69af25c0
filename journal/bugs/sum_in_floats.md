# Sums were rounded

**Showed.** Payments of exactly 10000.00 missed `>= 10000`, and others met `> 10000`.

**Cause.** Values, totals and bounds were doubles.

**Fix.** All are decimals. A tally carries its digits when a double would round them.

**Test.** `sums_are_exact`, in `crates/alerts/tests/alerts/counting/cases.rs`.
