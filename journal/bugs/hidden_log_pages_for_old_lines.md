# A hidden log paged for its old lines

**Found by** a tester of the earlier fixes, a model.

**Showed.** `.app.log` had 50 old matches and got one more line. All 51 paged, after an upgrade, or if the file was under 30 s old at `source add`.

**Cause.** The note of how far each log had been written left out what was skipped for its name.

**Fix.** `source add` also notes up to 100 skipped files that will be read if they last. One that is renamed to an ordinary name instead has only then landed, and pages.
A directory that an earlier release added gets the note when its discovery first starts, for files with such names alone.

**Test.** `only_the_new_lines_of_a_hidden_log_page_if_it_was_skipped_when_its_source_was_added` in `indexer/tests/indexing/finding.rs`.

**Cost.** One more listing of each directory after the upgrade, of at most 10 s. What a hidden log got before then is historical, like anything else that only a new release finds.
