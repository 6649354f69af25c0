# `::ffff:0:0/96` in a list hit every IPv4 address

**Found by** the tester of fixes (a model).

**How it showed.** A list of reserved networks matched every line with an IPv4 address, though a search for the same network did not.

**Cause.** IPv4 is kept in those very numbers. Only queries looked at the spelling.

**Fix.** A list takes `::fffe:0:0/95` for it, which is a network of IPv6 and so holds only that spelling. A new kind of indicator would be exact, but nodes of format 4 could not decode it.

**Test.** `a_listed_network_of_mapped_addresses_is_not_all_of_ipv4`.

**Cost.** An address of the reserved `::fffe:0:0/96` would count too. The report's `query` shows the network that was searched.
