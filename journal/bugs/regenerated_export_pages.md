# Open: a regenerated export pages for old lines that a newer rule matches

**Found by** a tester of the fixes, a model.

**How it shows.** A JSON array or a sliding export is indexed, a rule is saved, and the file is written anew with more entries. The old entries page once for that rule.

**Cause.** The new text does not start with the old, so only recorded matches say which lines are old, and the rule has none.

**Considered.** No fix has been tried. Calling lines among the old times historical would silence late events. An exact answer needs a hash of each old line, which is not stored.

**Test.** `known_issue_regenerated_export_pages_for_old_lines` in `crates/indexer/tests/indexing/streams.rs`.
