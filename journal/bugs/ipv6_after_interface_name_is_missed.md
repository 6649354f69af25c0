# An IPv6 address is missed after an interface's name that ends in hex digits, as in Cisco ASA's `inside_2:ADDRESS`

**Found by** a tester (a model).

**How it showed.** Cisco ASA writes INTERFACE:ADDRESS/PORT. If the interface's name ends in a number after a mark (inside_2 is a default name on the 5506-X), or is all hex (dc1), that is joined to the IPv6 address. Searches, networks, sweeps and rules then miss it, in a complete answer; with eight groups the line holds no address at all. SonicWall's ADDRESS::INTERFACE (no port) is missed too. internals/queries.md states the rule ("a whole run"), but queries.md promises the usual spellings, and no list of limits has it. Control: the interface `inside`, and IPv4 behind the same names.

**Cause**, as far as it was traced by reading the code of the time: query/src/text/address.rs:251,292 (colon_run, ipv6_in) take the number that ends the name before the colon for the first group.

**It stands.** No fix has been tried.

**Test.** `known_issue_ipv6_after_interface_name_is_missed`, which is expected to fail.
