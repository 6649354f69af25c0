# An exclusion was ignored in wrapped JSON

**Showed.** `truncate NOT user=backup` alerted on the backup user's lines once Docker had wrapped them, though the search did
not find them.

**Cause.** A rule also fires on the record as written, which lacked a wrapper's fields.

**Fix.** They stay if the wrapper holds nothing but the JSON, perhaps after a logger's header, and is a `log`, or a
`message` beside only a shipper's fields (`records/src/wrapping.rs`). A first try without that last part failed an existing
test, rightly: an intruder could excuse an event by getting JSON into its message.

**Test.** `an_exclusion_holds_for_a_wrapped_record_but_not_for_json_that_a_message_quotes` in `rules/tests/rules/misses.rs`.

**Limits.** See `wrapped_json_after_a_tag.md`.
