# A sweep lost what followed a table

**How it showed.** Addresses in a second table, or in bullets under a table, gave an all-clear.

**Cause.** The first header fixed the columns for the rest of the list.

**Fix.** A header may come anywhere, a line that does not fit the table is free text, and every cell is searched for indicators. See [the
design](../sweep-lists.md).

**Test.** `an_address_is_searched_for_wherever_it_stands` and `planted_indicators_are_searched_for_or_reported` in
`crates/query/tests/query/planted.rs`.
