# Two documented readings gave a silent zero

**How it showed.** `"\Temp\"` did not find `C:\Temp\a.exe`, nor `2001:db8::1` the text `2001:db8::1:443`, and neither said why.

**Cause.** A term's edge applies even after punctuation, and the longer text is another valid address.

**Fix.** An empty answer searches again with open edges, and says so if that finds lines. The readings are unchanged: the second is ambiguous, and
changing the first would change what saved rules match.

**Test.** `a_term_that_misses_only_by_its_edge_gets_a_hint` in `crates/cli/tests/end_to_end/hints.rs`.

**What failed.** A hint from the query alone would have come with every absent IPv6 address. The further search gives none for an address if it would
take a long scan.
