# A sweep searched for an indicator together with its remark

**How it showed.** `-203.0.113.9`, `203.0.113[.]9(C2)` and `203.0.113.9†` each reported 0.

**Cause.** Only whole words were tested for the shape of an indicator.

**Fix.** Common marks end a word, and any entry that is still plain text is also searched for indicators inside it. See [the
design](../sweep-lists.md).

**Test.** `planted_indicators_are_searched_for_or_reported` in `crates/query/tests/query/planted.rs`.

**What failed.** The first version still lost indicators in rows of HTML, after a semicolon in a URL, and before a superscript. The property test
found each.
