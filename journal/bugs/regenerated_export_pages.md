# A regenerated export paged for old lines that a newer rule matches

**Found by** a tester of the fixes, a model.

**How it shows.** A JSON array or a sliding export is indexed, a rule is saved, and the file is written anew with more entries. The old entries page once for that rule.

**Cause.** The new text does not start with the old, so only recorded matches say which lines are old, and the rule has none.

**Fix.** An entry has the sum of its lines' hashes. If a new version's lines of the old period have the same count and sum, they are the old ones, and their new matches are historical.

**Test.** `a_regenerated_export_does_not_page_a_newer_rule_for_old_lines` in `crates/indexer/tests/indexing/streams.rs`.

**Cost.** 8 bytes an entry, and one more read when a rule matches such a file for the first time.

**Open.** If the old period has lost or gained a line, as in a sliding export, the sum says nothing (`known_issue_sliding_export_pages_for_old_lines` in `overwrites.rs`). Calling lines among the
old times historical would silence late events. An exact answer needs a hash of each old line, which only a copy has.
