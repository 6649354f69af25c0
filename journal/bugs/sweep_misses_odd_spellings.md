# A sweep gave an all-clear for an indicator in an odd spelling

**How it showed.** With the usual spelling in the logs, a list with `0xCB007109`, `3405803785`, `203_0_113_9`, `9.113.0.203.in-addr.arpa`, `evil%2Eexample`,
`evil. example`, `MD5<hash>` or `hash.<hash>` exited with 1.

**Cause.** Each is a valid text or name, and was searched for only as that. Beside an entry it was taken for a remark.

**Fix.** `sweep/respellings.rs` gives the usual spelling of each, in any line, cell, comment or key. That is searched for too, and
[reported if it is seen](sweep_passes_over_citations.md). The entry is still searched for as it stands.

**Left out on purpose.** A bare number, base64 and underscores are read only in entries, or every feed's times and IDs would be addresses. A spelling
inside a real name or a URL is a part of that: `pub-<hash>.r2.dev` would otherwise turn each hit on the name into a report.

**Cost.** Ten more patterns run over each line of a list.

**Test.** `an_indicator_in_an_odd_spelling_is_no_all_clear`, `an_entry_may_be_a_hash_in_base64_or_a_name_with_underscores` and
`times_versions_and_real_names_are_no_odd_spellings` in `crates/query/tests/query/published.rs`.
