# A page was framed otherwise in a search

**Showed.** A page that starts with `records` and has a second list became unreadable, or lost an event.

**Cause.** It was an envelope or a page depending on keys after the list, which a block that ends inside it cannot see.

**Fix.** `Records` and `records` are framed as pages are, so there is one way in. What follows the first record can only
speak against entering.

**Test.** `a_page_with_two_lists_is_framed_alike_wherever_it_is_cut` in `records/tests/reading/own_records.rs`, and
`a_record_reads_the_same_for_any_block_size_and_starting_point` in `records/tests/reading/own_records.rs`.
