# A date in prose was taken for a sure time

**Found by** a tester of the fixes to reading (a model).

**How it showed.** `ann set the limit to 2020-01-01 00:00:00` was dated 2020, even after a first cell of milliseconds. Under a retention it was never searchable.

**Cause.** Any date in the first 100 bytes is sure. [Two patches](id_in_first_cell_is_taken_for_time.md) each only chose another sure winner.

**Tried and undone.** In c7210065 a date after two words was a guess, and yielded to the file's time if over 14 hours from it. A first cell and a date that disagreed gave the later.
The real logs and recorded cases changed in one record only, so we took such layouts for rare. The tester of the fixes to answers and reading (a model) showed otherwise:

- 27 of 70 layouts lost a right time, `HOST APP DATE msg` among them. A search of six hours gave 0 lines of 12 as complete, and a counting rule alerted for a burst that never was.
- The file's time differs in each version, so a trimmed log's kept lines were not recognised: 15 lines gave 27, and 27 alerts.

**Fix.** The line keeps the written date as a guess, and [expires with its file](../dates-in-prose.md).
Our first guess, that the index prunes by blocks' times alone, was wrong: `ADDRESS | count` gave 0, since each address has its own first and last time.
Two words, a date and a message stay sure, since they are `HOST APP DATE msg`.

**Stands.** A later first cell was made to win, and that was undone: a tester of the fixes (a model) showed that one ID then misdated all the lines after it, so a day had 381 lines of 20,000.
See `known_issue_date_in_prose_beats_the_first_cell`.

**Regression.** Two overlapping sources of 0.2.0 both gave such a line between their bounds. The outer one now cedes those times too. Only a script has shown that.

**Test.** `a_date_in_prose_is_kept_as_a_guess_unless_a_layout_names_it` and `an_id_that_looks_like_a_later_time_dates_neither_its_line_nor_the_next` in `records/tests/reading/fourth_edition.rs`, and `cli/tests/end_to_end/mentions.rs`.

**Cost.** Blocks with such lines are read by every search between their dates and their file's, and stay until that expires. A source with guessed times and a retention reads more block times to count an address at its bound.

**Kept.** A field such as `firstSeen` gives the time only within retention's margin of 14 hours. It had 24.
