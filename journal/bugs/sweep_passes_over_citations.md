# A sweep passed over what its list cites

**How it showed.** With `http://evil.example/a` under `reference`, or in a feed's banner, a sweep was an all-clear although the logs held it.

**Cause.** The reading of a list had two outcomes, entry or report, and neither suits a citation. As entries, blog posts and the feed's own
address would be hits. As reports, they would make nearly every feed's sweep partial.

**Fix.** A third outcome, in `sweep/doubts.rs`: it is searched for, and reported only if a line holds it. Then the answer is no all-clear, and it is
not counted as a hit. Last numbers that may be ports, and IPv6 entries that may end in one, go the same way. Where they do not fit beside the
entries, a URL's host stands for it; what still does not fit is reported once.

**Cost.** A feed with a link in each row takes twice the lookups. One whose own address is in the logs, since somebody fetched it, exits with 3.

**Test.** `a_citation_is_reported_if_a_line_holds_it` and `citations_take_no_room_from_a_full_list` in `crates/query/tests/query/published.rs`;
`what_a_list_only_cites_is_reported_if_it_is_seen` in `crates/cli/tests/end_to_end/sweeps.rs`.
