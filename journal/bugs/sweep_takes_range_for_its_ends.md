# A sweep searched only for the ends of a range

**How it showed.** Columns `start_ip,end_ip`, or `203.0.113.1 to 203.0.113.20`, gave an all-clear with `203.0.113.9` in the logs. So did a
defanged or IPv6 range with a dash.

**Cause.** Only a plain IPv4 range with a dash, and a `.0` beside a `.255`, were known as ranges.

**Fix.** `sweep/ranges.rs` looks at each two neighbouring addresses, and at titles and keys. A sure range is searched for as the networks that it is
made of, or reported if it is wider than a /8, since "A through B" may name a relay. Traffic also goes from one address to another, so with `to`, a dash, or titles `from` and `to`, a rising pair within one /16 (IPv6: /48) is reported.

**Test.** `a_range_is_searched_whole` and `what_may_be_a_range_is_reported` in `crates/query/tests/query/published.rs`.
