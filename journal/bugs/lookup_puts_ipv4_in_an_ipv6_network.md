# `lookup` put IPv4 in an IPv6 network

**Found by** a tester (a model).

**Showed.** `::/8` gave its row for every IPv4 address.

**Cause.** `lookup` and `cidrmatch` compared numbers, and filters also the spelling.

**Fix.** All three use `Network::holds`. [The design](../lists-read-as-what-they-are.md) has the rule.

**Test.** `lookup_finds_a_row_for_just_the_values_that_are_in_the_list` in `lists/tests/stored_lists/keys.rs`.
