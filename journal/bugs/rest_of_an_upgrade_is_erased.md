# The saved start of an export that slid during an upgrade is erased

**Found by** a tester of the operator's tools, a model.

**How it showed.** An earlier release copied an export with coarse times. It slid by 6 lines before the new release read it, and those stayed. When it next grew they went, and answers were complete.

**Cause.** The rest of an entry without a stream has no stream either, so it was judged as a whole file of its own few times. The export still had lines of that instant, and passed for its correction.

**Fix.** A displaced copy that has no stream (`may_be_unmarked_rest` in `pipeline/lineage.rs`) is corrected only if the new version also has half of its lines, which the copy shows.

**Wrong guess.** Letting nothing correct it kept the edited lines of every first correction that was seen half written.

**Cost.** Those still stay if they are most of the rest.

**Open.** Without a copy no line of such an entry is known, so a slide within its first instant has the times of a correction, and leaves no gap.

**Tests** in `crates/indexer/tests/indexing/overwrites.rs`: `the_saved_start_of_an_export_that_slid_across_an_upgrade_stays_when_it_grows`, `a_correction_that_is_seen_half_written_across_an_upgrade_replaces_its_saved_log` and `known_issue_short_slide_leaves_no_gap_across_an_upgrade`.
