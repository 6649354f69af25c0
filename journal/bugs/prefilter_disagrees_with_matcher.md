# The prefilter dropped a few records that match

**How it showed.** 8 of 3 million generated queries found less in a scan than by parsing each record, all on malformed text.

**Cause.** Two were found. A load balancer's endpoint is decoded by cutting off its last part, but the prefilter cut a port only from what was already an
address, so it missed `fe80::1:44321:443` and its like. And under two layers of quotes, an escaped `)`, `[` or `{` was judged by the backslash before it,
so the prefilter did not see that it completes another encoding.

**Fix.** The prefilter cuts every run of hex digits and colons as decoding does, and looks past the doubled backslashes.

**Test.** `an_address_is_found_whatever_follows_it_in_a_load_balancers_endpoint` and `an_escape_that_completes_another_is_noticed_under_two_layers_of_quotes`
in `crates/query/tests/query/short_cuts.rs`.

**What is not known.** The eight cases were not kept. These two came from reading the code and from 150,000 rounds of each generator (`SPOOR_FUZZ_ROUNDS`).

A generator of malformed addresses came later (`an_address_is_found_in_malformed_text`). With it, seven generators of 150,000 queries each showed no disagreement.
