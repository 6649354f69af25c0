# An upload that was cut short dropped the later lines of its copy

**Found by** a tester, a model.

**How it showed.** Under `--copy always`, half of a gzip file was uploaded over the whole. Of 6,000 saved lines 2,994 were left, with a gap.

**Cause.** The damaged version had the old first line, so it passed for a correction.

**Fix.** A damaged version that starts with the first line of a longer copy, and has no later time and no new match, fails as a whole. The copy stays until a sound version comes.

**Test.** `an_upload_that_is_cut_short_drops_no_copied_line` in `crates/indexer/tests/indexing/streams.rs`.

**Cost.** The rest of its batch is read again. Lines that such a version corrects are not found until it is whole; answers are partial meanwhile.

**Limit.** A file without times, or a plain one that is cut short, still counts as rewritten.
`known_issue_short_undated_upload_replaces_its_copy` and `known_issue_short_plain_upload_replaces_its_copy` in `crates/indexer/tests/indexing/overwrites.rs` show that.
