# A slow node said that the rules were lost

**Showed.** A read of the rules that outlasted the grace, while they were saved again, gave a 500 that advised
`--replace-lost`.

**Cause.** Nothing pins the copies that an old snapshot names.

**Fix.** Before the rules are called lost, the catalog is confirmed, and they are read again if they have changed.

**Test.** `rules_that_were_replaced_while_a_node_read_them_are_not_called_lost` in `alerts/tests/alerts/lies.rs`.
