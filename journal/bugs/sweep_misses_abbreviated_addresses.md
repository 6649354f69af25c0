# A sweep missed addresses that were given by their last number alone

**How it showed.** `192.0.2.40/41/42` was searched for as a URL, and of `192.0.2.30,31,32` only the first address. Both gave an all-clear.

**Cause.** Nothing read a bare number as the end of the address before it.

**Fix.** Rising numbers up to 255 after an address are also searched for as addresses. Ports and counts stand there too, so a single number
must lie within nine of the address, and in a list whose rows have commas there must be two or more that count on by one.
Any other, as in `192.0.2.30,77`, is searched for and [reported if it is seen](sweep_passes_over_citations.md), unless the list is a table.

The first attempt left out the first address of a run with slashes, which a sweep on a real node showed.

**Test.** `addresses_that_share_their_first_three_numbers_are_each_searched_for`, `a_number_that_may_end_an_address_is_reported_if_a_line_holds_that` and `ports_counts_and_paths_after_an_address_are_no_addresses`
in `crates/query/tests/query/published.rs`.

**Found after the fix.** Only commas made a table, so the ports of `10.0.0.5;22` rows were reported as addresses. And three rows such as `192.0.2.30,31` were a
table, though each number followed its address. The tests are `the_ports_of_a_table_with_semicolons_are_no_addresses` and
`rows_whose_numbers_all_follow_their_address_are_no_table`.
