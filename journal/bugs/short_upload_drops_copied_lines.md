# An upload that was cut short dropped the later lines of its copy

**Found by** a tester, a model.

**How it showed.** Under `--copy always`, half of a gzip file was uploaded over the whole. Of 6,000 saved lines 2,994 were left, with a gap.

**Cause.** The damaged version had the old first line, so it passed for a correction.

**Fix.** A damaged version that starts with the first line of a longer copy, and has no later time and no new match, fails as a whole. The copy stays until a sound version comes.

**Test.** `an_upload_that_is_cut_short_drops_no_copied_line` in `crates/indexer/tests/indexing/streams.rs`.

**Cost.** The rest of its batch is read again. Lines that such a version corrects are not found until it is whole; answers are partial meanwhile.

**Without times, or plain.** Every file now has its first line noted, and a sound version that is cut short takes only [the old lines that a version has](../overwrites.md).
Tests: `an_undated_upload_that_is_cut_short_drops_no_copied_line` and `a_plain_upload_that_is_cut_short_drops_no_copied_line` in `indexer/tests/indexing/overwrites.rs`.

**Open.** If a plain upload is cut in the middle of a line, that half is counted beside the saved line, and alerts again if it still matches (P2, P36):
`known_issue_half_of_a_saved_line_is_another_event`. A second reader, a model, found the alert. No fix has been tried. The half could be known as the start of the next saved line.
