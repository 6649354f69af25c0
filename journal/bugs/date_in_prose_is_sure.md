# A date in prose is taken for a sure time

**Found by** a tester of the fixes to reading (a model).

**How it showed.** `ann set the limit to 2020-01-01 00:00:00` was dated 2020, even after a first cell of milliseconds. Under a retention it was never searchable.

**Cause.** Any date in the first 100 bytes is sure. [Two patches](id_in_first_cell_is_taken_for_time.md) each only chose another sure winner.

**Tried and undone.** In c7210065 a date after two words was a guess, and yielded to the file's time if over 14 hours from it. A first cell and a date that disagreed gave the later.
The real logs and recorded cases changed in one record only, so we took such layouts for rare. The tester of the fixes to answers and reading (a model) showed otherwise:

- 27 of 70 layouts lost a right time, `HOST APP DATE msg` among them. A search of six hours gave 0 lines of 12 as complete, and a counting rule alerted for a burst that never was.
- The file's time differs in each version, so a trimmed log's kept lines were not recognised: 15 lines gave 27, and 27 alerts.

That is worse than the bug, which stands. Not tried: keeping the written date as a guess, while only retention goes by the later of it and the file's.
Dates that run forward through a file would vouch for each other, but so do those of `purged through DATE`.

**Test.** In `records/tests/reading/fourth_edition.rs`: `known_issue_date_in_prose_is_no_guess`, `known_issue_date_in_prose_beats_the_first_cell` and, against the regression, `a_date_after_a_host_and_a_program_is_the_lines_own`.

**Kept.** A field such as `firstSeen` gives the time only within retention's margin of 14 hours. It had 24.
