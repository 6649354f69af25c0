# A search's average of very large numbers was not the nearest double

**Found by** a developer, a model, on reading.

**Showed.** The average of 1e25 and 0 was 4.999999999999999e24, so `where m >= 5e24` missed it. Of 17,000 quotients at each of twelve scales, none below 1e23 was off.

**Cause.** `BigDecimal::to_f64` multiplies by a power of ten if the number has an exponent above zero.

**Fix.** Searches and rules round through the number's text, in one function. A rule's average was never seen off, as its sum keeps all its digits.

**Test.** `a_large_average_is_the_nearest_double`.
