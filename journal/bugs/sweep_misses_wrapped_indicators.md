# A sweep missed a network in two cells, and indicators inside links

**How it showed.** Of 125 spellings tried against a log that held each indicator, these gave an all-clear: `203.0.113.0` with its mask or length in the next
cell or member, `203.0.113.1 - 20`, `203.0.113.XX`, a URL in a mail gateway's link or with `{id}` in it, a hash in a link, with colons or broken over two lines,
and a block list's `(^|\.)evil\.example$`.

**Cause.** Each has a valid reading as an address, a URL or text, and only that one was searched for.

**Fix.** A mask makes a network, and a regular expression is reported. The other readings, in `sweep/ranges.rs` and `sweep/variants.rs`, are searched for and
[reported if they are seen](sweep_passes_over_citations.md), so a wrong guess costs lookups and gives no hit.

**Test.** `a_network_is_not_lost_when_its_size_stands_beside_it` and `an_indicator_inside_a_link_or_a_pattern_or_broken_in_two_is_no_all_clear`
in `crates/query/tests/query/published.rs`.
