# A Sigma rule's regular expressions filled memory

**Showed.** A saved rule of 20 kB took each indexing node past 4 GB.

**Cause.** Only queries limited what their expressions compile to.

**Fix.** A Sigma rule's may take 32 MiB. A query also allows each 256 KiB for tables, which would have refused rules of 128
short expressions, so a rule allows 16 KiB.

**Test.** `the_saved_rules_share_one_limit_however_many_requests_brought_them` in `alerts/tests/alerts/book.rs`, and
`regular_expressions_are_bounded_by_their_compiled_size` in `rules/tests/rules/limits.rs`.

**Limits.** Each field that a name may stand for compiles its own copy, which is not counted.
