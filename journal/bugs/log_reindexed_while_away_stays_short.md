# A log that was indexed again while it was away never got its expired lines back

**Found by** the tester of the operator's tools (a model).

**How it showed.** The file was back and the retention longer, yet complete answers had 5 of its 10 lines.

**Cause.** It was read from a copy that lacked its expired lines, so its entry's times covered only the rest. The file that came back passed for unchanged.

**Fix.** An entry with fewer bytes than its text may be an excerpt. It is read from its file when that comes back, also under another tag, and any order to index earlier times again covers it.

**Test.** `a_log_that_was_indexed_again_while_it_was_away_gets_its_expired_lines_back` in `cli/tests/end_to_end/lengthened.rs`.

**Cost.** One more reading of such a file.
