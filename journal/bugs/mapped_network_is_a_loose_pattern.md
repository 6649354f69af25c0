# `::ffff:0:0/96` held too much, and `::/0` too little

**Found by** the tester of fixes (a model).

**Showed.** The first matched `::ffff:1:2:3`, and the second missed `::ffff:10.1.2.3`.

**Cause.** A regression of 06b93fe4. The expression had no end, and other networks told the family by number.

**Fix.** The expression spells the whole address. Other IPv6 networks go by number and spelling, and the index and prefilter by number alone.

**Test.** `a_mapped_address_is_in_just_the_ipv6_networks_that_cover_it`.
