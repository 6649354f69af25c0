# Decoding stopped without a sign

**Showed.** One costly value, a ninth layer or a fourth JSON object hid text from hunts and rules.

**Cause.** All values shared one allowance, only three objects were tried, and nothing was counted.

**Fix.** Each value also has an allowance of its own, and every object is tried. What still meets a limit counts in
`records_read_in_part`, of which every search warns. An array's key first earned the allowance once for each element,
which was quadratic.

**Test.** `one_value_cannot_use_up_anothers_decoding` in `records/tests/reading/own_fields.rs`, and
`a_record_says_when_decoding_met_a_limit` in `records/tests/reading/own_fields.rs`.
