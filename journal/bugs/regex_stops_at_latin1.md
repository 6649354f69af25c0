# A Latin-1 letter hid a line from a regular expression

**Showed.** `.`, `\S` and `[^;]` matched no byte that is not UTF-8.

**Cause.** `regex` matches classes against whole characters.

**Fix.** Text that is not UTF-8 is tried again with each stray byte as one noncharacter, in searches too. Letting classes
match single bytes was rejected: `..` would then match `é`.

**Test.** `a_byte_that_is_not_utf8_is_one_character_to_a_regular_expression` in `rules/tests/rules/misses.rs`.
