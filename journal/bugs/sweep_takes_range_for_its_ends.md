# A sweep searched only for the ends of a range

**How it showed.** Columns `start_ip,end_ip`, or `203.0.113.1 to 203.0.113.20`, gave an all-clear with `203.0.113.9` in the logs. So did a
defanged or IPv6 range with a dash.

**Cause.** Only a plain IPv4 range with a dash, and a `.0` beside a `.255`, were known as ranges.

**Fix.** `sweep/ranges.rs` looks at each two neighbouring addresses, and at titles and keys. A sure range is searched for as the networks that it is
made of, or reported if it is wider than a /8, since "A through B" may name a relay. Traffic also goes from one address to another, so with `to`, a dash, or titles `from` and `to`, a rising pair within one /16 (IPv6: /48) is reported.

**Test.** `a_range_is_searched_whole` and `what_may_be_a_range_is_reported` in `crates/query/tests/query/published.rs`.

**Found after the fix.** "The actor reached 10.0.0.1 through 10.200.0.200" gave hits for all that lies between, so in a sentence `through` is sure only within
one /24. A pair with no word before it is reported however wide it is. `start:` and `end:` on two lines, and `192.0.2.1 — 20`, were still all-clears. The tests are
`a_relay_in_a_sentence_gives_no_hits_for_the_addresses_between`, `two_addresses_alone_on_a_line_may_be_a_range_however_wide` and
`a_range_may_be_on_two_lines_or_end_in_a_number_after_any_dash`.
