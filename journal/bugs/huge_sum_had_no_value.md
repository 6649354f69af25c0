# A sum beyond a double had `value: null`

**Showed.** A tester, a model, suspected it. Twice 1e308 gave an alert whose value was infinite, which JSON writes as null.

**Fix.** The value shown stops at the largest double. The condition is still tried on the exact sum.

**Test.** `a_sum_beyond_a_double_shows_the_largest`, in `alerts/tests/alerts/counting/cases.rs`.
