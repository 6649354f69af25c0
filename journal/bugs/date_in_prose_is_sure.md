# A date in prose was taken for a sure time

**Found by** a tester of the fixes to reading (a model).

**How it showed.** `ann set the limit to 2020-01-01 00:00:00` was dated 2020, even after a first cell of milliseconds. Under a retention it was never searchable.

**Cause.** Any date in the first 100 bytes was sure. [Two patches](id_in_first_cell_is_taken_for_time.md) each only chose another sure winner.

**Fix.** `time/prose.rs` goes by the date's place, and doubt errs late. A date among words is a guess, and yields to the file's time unless retention's 14 hours cover the
distance. A first cell and a date that disagree give the later, as a guess. The cell is sure against prose if it is near the file's time, or is the later and has a fraction.
A field such as `firstSeen` had 24 hours, which was more than that margin.

Dates that run forward through a file would vouch for each other, but so do those of `purged through DATE`. That was not built.
The first try gave the file's date to the clocks under `Log opened DATE`, which a recorded case refutes. So the written date stays in force for such clocks,
and they can expire by it: `known_issue_clock_below_a_mention_can_expire`.

**Test.** In `records/tests/reading/fourth_edition.rs`: `a_date_in_prose_is_a_guess_that_retention_can_bear`, `a_first_cell_and_a_date_that_disagree_give_the_later_time` and, against overreach, `a_date_in_a_header_a_cell_or_a_field_stays_sure`.

**Cost.** Old lines like `bob logged in at DATE` or `alpha sshd DATE up` have their file's time, marked, until `--time-format` is set. Of the real logs and recorded cases one record changed: that banner's own time.
