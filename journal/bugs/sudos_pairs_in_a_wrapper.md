# sudo's pairs gave no fields in journald's or a shipper's message

Found by a tester of the clients and connectors, a model.

**How it showed.** A rule on `USER` for `service: sudo` fired on the bare line, and not on the same in `MESSAGE`.

**Cause.** Pairs in a wrapper's text give no fields, since any program's message may repeat a client's.

**Fix.** Where the program is `sudo`, its five keys do, up to `COMMAND`. They do not excuse a line, since a folder's name may look like one.

**Test.** `sudos_pairs_are_fields_in_a_shippers_message`.
