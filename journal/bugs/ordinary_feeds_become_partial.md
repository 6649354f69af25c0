# Ordinary feeds gave partial or noisy sweeps

**How it showed.** Once every column and comment was read, a feed with the type `ip:port`, or with `# Reference: URL` between its entries, exited with 3.
Samples named `i` or `x86`, `U.S.` and the `vnd.ms` of a media type were searched for. A column of detail pages doubled a feed of 60,000 URLs past the limit.

**Cause.** `ip:` with any value counted as a failed address, only opening comments could cite, and any dotted word was a name.

**Fix.** A failed address needs a digit. A comment that says it cites may hold URLs. Beside the entries, such lookalikes and very short file names are left out.

**Test.** `an_ordinary_feed_gives_its_indicators_and_nothing_else` in `crates/query/tests/query/published.rs`.

**Left.** A real name in a description or in a column such as `target` is still searched for (`known_issue_name_in_a_description_is_swept`).
