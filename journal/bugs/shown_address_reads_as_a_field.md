# A sweep's query for `db8:65d::4` found nothing

**Found by** the tester of hunts (a model).

**How it showed.** The sweep counted the address, and the query that it printed was empty.

**Cause.** A short first group is read as a field's name, as in `f:2001:db8::1`.

**Fix.** Such a group is shown with its leading zeros.

**Test.** `an_address_that_starts_like_a_fields_name_is_shown_as_a_query_that_finds_it` in `query/tests/query/decoding.rs`.

**Cost.** None.
