# sudo's pairs gave no fields in journald's or a shipper's message

Found by a tester of the clients and connectors, a model.

**How it showed.** A rule on `USER` for `service: sudo` fired on the bare line, and not on the same in `MESSAGE`.

**Cause.** Pairs in a wrapper's text give no fields, since any program's message may repeat a client's.

**Fix.** Where the program is `sudo`, its five keys do, up to `COMMAND`. They excuse a line only if they stand once, in sudo's order and with plain values, since a folder's name may look like one.

**Wrong guess.** That once is enough. A tester of the fixes, a model, forged `GROUP`, which sudo mostly leaves out, in a folder's name and in `ENV`. Test: `only_a_message_that_is_all_sudos_own_pairs_is_excused`.

**Cost.** A line with `ENV`, or with a space in its folder, alerts in spite of an exclusion.

**Tests.** `sudos_pairs_are_fields_in_a_shippers_message` and `sudos_pairs_excuse_a_shipped_line_unless_a_folders_name_may_have_given_them`.
