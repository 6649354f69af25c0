# An IPv6 address is missed after an interface's name that ends in hex digits, as in Cisco ASA's `inside_2:ADDRESS`

**Found by** a tester (a model).

**How it showed.** Cisco ASA writes INTERFACE:ADDRESS/PORT. If the interface's name ends in a number after a mark (inside_2 is a default name on the 5506-X), or is all hex (dc1), that is joined to the IPv6 address. Searches, networks, sweeps and rules then miss it, in a complete answer; with eight groups the line holds no address at all. SonicWall's ADDRESS::INTERFACE (no port) is missed too. internals/queries.md states the rule ("a whole run"), but queries.md promises the usual spellings, and no list of limits has it. Control: the interface `inside`, and IPv4 behind the same names.

**Cause**, as far as it was traced by reading the code of the time: query/src/text/address.rs:251,292 (colon_run, ipv6_in) take the number that ends the name before the colon for the first group.

**Fix.** From the seventh edition on, a run is also read without its first group if no host's address starts with that group and one does with the next. Reading every run so would double the keys, and find `db8::1` in `2001:db8::1`.

**What stands.** Logs that an earlier release indexed keep their reading until `source reindex`. Neither the index nor the ledger shows such a line. Marking all of Cisco's logs would make their answers partial while a year is read again, and a last pass would fetch every log. SonicWall's `ADDRESS::INTERFACE` is still missed.

**Test.** `addresses_are_found_in_the_company_they_keep` in `query/tests/query/addresses.rs`, and `an_address_after_an_interface_and_a_name_across_a_fold_are_found` in `cli/tests/end_to_end/spellings.rs`.
