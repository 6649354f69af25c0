# An ordinary table of staff was added with exit code 3

**Found by** the script `appended_row_drops_the_key_it_mentions`, which no longer got past its first step.

**How it showed.** `email,manager,team` was stored, but with a warning that the managers may be victims. 0.5.0 exited with 0.

**Cause.** This round's warning about a second column of names was given for every list.

**Fix.** It is given only for a watched list, where such a column pages people. A doubtful title goes by the same rule.

**Test.** `a_table_that_is_not_watched_may_have_a_second_column_of_addresses`.
