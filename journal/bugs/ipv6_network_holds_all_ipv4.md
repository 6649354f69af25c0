# An IPv6 network held every IPv4 address

**Found by** the tester of clients and answers (a model).

**Showed.** A rule that excluded `::/8` never fired for IPv4.

**Cause.** IPv4 is kept as `::ffff:a.b.c.d`, and networks were plain ranges.

**Fix.** A network holds only its own family. `::ffff:0:0/96` in a query or rule meets only that spelling, at the cost of a scan.

**Test.** `an_ipv6_network_holds_no_plain_ipv4_address` in `query/tests/query/language.rs`.
