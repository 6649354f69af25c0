# Web rules missed requests

**Showed.** In IIS logs a value such as `/send?id=` never matched, and a header logged as `-` was not null.

**Cause.** The path and the query were each tried alone, and `-` was text.

**Fix.** A pattern is also cut wherever the question mark could stand, and its halves are held against the two fields
(`routing/split_url.rs`). In web logs `-` is null.

**Test.** `a_web_rule_reads_a_request_alike_in_each_format` in `rules/tests/rules/misses.rs`.

**Many cuts.** Only a pattern's first eight were tried. One with more is now held against the joined URL (`a_pattern_of_many_wildcards_spans_a_path_and_its_query`).
