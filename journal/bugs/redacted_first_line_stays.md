# A redacted first line stays

**Found by** a tester of the fixes for overwritten files, a model.

**How it showed.** A correction edits the first line and removes another. Both old lines stayed searchable: 41 for 39.

**Cause.** `starts_further_on` in `pipeline/likeness.rs` takes it for a trim within the first instant. A sketch cannot tell the two apart, and dropping that rule would erase the lines of such trims.

**Fix.** The copy decides, which is read anyway to make the rest. It is a correction if the new first line is no old one, and no other line of the first instant is lacking.

**Wrong guess.** The first condition alone would erase lines of a log that is trimmed by bytes, whose first line is a fragment.

**Open.** Without a copy the old version is still a gap until it is dismissed. That needs the second line in every sketch, which was not tried.

**Tests** in `crates/indexer/tests/indexing/overwrites.rs`: `a_correction_that_edits_the_first_line_and_removes_another_replaces_its_saved_log`,
`a_log_that_is_trimmed_by_one_line_or_inside_a_line_of_its_first_instant_keeps_its_saved_lines`, and `known_issue_redacted_first_line_leaves_a_gap`.
