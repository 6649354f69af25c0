# A rule's spellings filled memory

**Showed.** 600 KB of `windash|base64offset` values took 4 GB before being refused.

**Cause.** Values were counted after all had been expanded, and their bytes not at all.

**Fix.** Values and bytes are charged as each is made, and within one value before it is made (`rules/src/size.rs`). The
rules of one request share 512 MiB, and so do the saved rules. That total is checked only on saving, so no upgrade stops a
rule for it.

**Test.** `values_are_counted_while_they_are_expanded` and `many_small_rules_that_expand_share_one_limit` in
`rules/tests/rules/limits.rs`.
