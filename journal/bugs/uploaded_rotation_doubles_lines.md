# Rotated logs that were synchronised to a bucket were counted many times

**Showed.** After each rotation, every key such as `app.log.1` is overwritten with the text of the one before. Each old version stayed as a
deleted file beside the object that now had its lines, so counts grew with each rotation, and searches stayed partial.

**Cause.** Keeping a version that is overwritten with other times was new, and text was followed between names only in directories.

**Fix.** A gone version is hidden if another generation of its log has the same text, or, for the live key, starts with it. That happens in the commit
that brings the two together, or that finds the old one deleted. Both sides leave a clue of the text, so of two commits that have not seen each other the
later is refused. It costs a row for each, and one more read of the start of a generation that has grown.

**Tests.** In `indexer/tests/indexing/streams.rs`: `logs_that_are_rotated_and_then_uploaded_over_their_keys_are_counted_once_in_any_order`,
`the_commit_that_completes_an_uploaded_rotation_shows_no_line_twice`, `the_two_halves_of_an_uploaded_rotation_do_not_pass_each_other` and
`an_object_that_is_deleted_after_its_compressed_form_was_indexed_is_not_counted_beside_it`.

**What failed.** The first fix took a second commit. Lines were counted twice in between, and until the log's next upload if the node died there, if the
generation lay in a folder below, or if the old object was deleted later.

**Alerts.** The lines still alerted again under each new key. An object that starts with the text of another generation of its log now has its matches compared
with those of that generation. It costs a look at the log's entries, and one more read of the object if any has alerted. Logs without times are left out, since they say
the same again. Tests: `a_log_that_is_rotated_and_uploaded_alerts_once_for_each_line` and `an_uploaded_generation_without_times_that_says_the_same_again_alerts`.

**Note.** Until the old key's next version is indexed, the two are two files.
