# A match alerted twice when growth cut its text otherwise

**How it showed.** A half-written indented document, a first line of batches, and half a line that was finished just before
`copytruncate`.

**Cause.** A match was known by its record's number and text, which had changed.

**Fix.** Matches are known by their place in the text. A record that straddles the mark is muted for the rules that its old part
matches.

**Test.** `growth_that_cuts_old_text_into_other_records_neither_doubles_nor_loses_a_match` in
`crates/indexer/tests/indexing/streams.rs`.

**What failed, or is left.** Skipping all text before the mark would lose a match that shows only once a document or table is
recognised. So a stream notes how its text was cut, and is judged again if that changes.
