# A sweep missed the DNS form of some names

**How it showed.** Names in Hindi, Tamil or Thai, with an emoji, or with a final sigma were not looked for as `xn--`.

**Cause.** A label could hold only letters and digits, not marks or symbols, and it was folded before it was encoded.

**Fix.** Labels may hold marks, joiners and symbols, also in `domain()`. Both the written and the folded name are encoded.

**Test.** `names_of_every_script_are_found_in_both_spellings` in `crates/query/tests/query/planted.rs`.
