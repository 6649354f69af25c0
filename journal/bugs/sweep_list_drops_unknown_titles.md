# A sweep lost the values under titles that it did not know

**How it showed.** `hashes`, `urls` and `dest_ip` were passed over when another title was known.

**Cause.** Titles decided what was read at all.

**Fix.** Titles now only decide whether plain text is an entry. Indicators are taken from every cell, value and key. See [the
design](../sweep-lists.md).

**Test.** `planted_indicators_are_searched_for_or_reported` in `crates/query/tests/query/planted.rs`. An older test expected a host name under a STIX
`name` to be dropped; it now holds the listed name there.
