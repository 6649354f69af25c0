# Decoding stopped without a sign

**Showed.** One costly value, a ninth layer or a fourth JSON object hid text from hunts and rules.

**Cause.** All values shared one allowance, only three objects were tried, and nothing was counted.

**Fix.** Each value also has an allowance of its own, and every object is tried. What still meets a limit counts in
`records_read_in_part`, of which every search warns. An array's key first earned the allowance once for each element,
which was quadratic.

A text that meets a limit is then decoded to the bottom in one pass from right to left (`decode/innermost.rs`). Raising the
limit would only move it, and layer by layer the work is quadratic. The record still counts as read in part, since the layers
between are no readings. Mail's encoded words and URL Defense nested over eight deep are still only reported.

**Test.** `one_value_cannot_use_up_anothers_decoding`, `a_record_says_when_decoding_met_a_limit` and
`text_is_found_under_any_number_of_layers` in `records/tests/reading/own_fields.rs`, and
`any_number_of_layers_is_read_in_linear_time` in `client_text.rs`.
Open: `known_issue_decoding_limits_are_silent`.
