# A sweep passed over indicators as if they were a feed's citations

**How it showed.** `# C2: evil.example` at the top of a list, a defanged URL under `reference`, and names under `previous` were neither searched for nor reported.

**Cause.** All opening comments were taken for a banner, and everything under those titles for a source.

**Fix.** Opening comments are a banner only if they speak of a feed. A label such as `C2:`, or defanging, marks an indicator anywhere. `next` and `previous` are ordinary titles.

**Test.** `only_a_citation_is_passed_over_in_comments_and_references` in `crates/query/tests/query/published.rs`.

What is a citation is searched for too: see [sweep_passes_over_citations](sweep_passes_over_citations.md).
