# A title dates the entries under it

**Showed.** Under `Exported <time>`, every older `Time: ...` entry took the title's time, unmarked.

**Cause.** A labelled time yields to the entry above, and any line with an unlabelled time counted as an entry.

**Fix.** A time in a sentence, or after several plain words, counts as labelled, and so starts no entry. A title that begins with its time still does (`known_issue_title_that_begins_with_a_time_dates_its_entries`).

**Test.** `a_title_or_a_sentence_does_not_date_the_entries_under_it`, `a_title_of_any_words_dates_no_entry`.
