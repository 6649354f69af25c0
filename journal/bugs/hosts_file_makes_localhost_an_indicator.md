# A hosts file made `127.0.0.1` an indicator

**Found by** a tester (a model).

**Showed.** Every line with a loopback address alerted.

**Cause.** The address was left out only where an indicator followed it.

**Fix.** In a stored list, the address of such a line and its local names give nothing. [The design](../lists-read-as-what-they-are.md) has the rule.

**Test.** `a_feed_needs_no_options` in `lists/tests/stored_lists/formats.rs`.
