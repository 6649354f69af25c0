# A rotation that was uploaded to a bucket paged for old lines that a newer rule matches

**Found by** a developer, a model, while mending [rotation_around_an_upgrade](rotation_around_an_upgrade.md).

**How it showed.** `app.log` was indexed and a rule was saved. Once `app.log.1` had that text, its old lines paged, even if `source reindex` was owed for them.

**Cause.** An object that had another generation's text was only compared with that one's recorded matches, and not at all if there were none.

**Fix.** The text of a generation with times counts as judged, as it does in a directory.

**Test.** `an_uploaded_rotation_pages_for_no_old_line_that_a_newer_rule_matches` in `crates/indexer/tests/indexing/upgrades.rs`.

**Cost.** A new object with a rotated name is read once more, as far as its log's longest generation, also when the log has never alerted.
