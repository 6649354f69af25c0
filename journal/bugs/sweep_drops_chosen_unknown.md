# A sweep dropped the chosen cells `unknown` and `none`

**Found by** the tester of clients (a model).

**Showed.** With `--column` they were neither searched for nor named.

**Cause.** The words for an empty cell held in chosen columns too.

**Fix.** There they are entries. A feed that writes them for no value now gets a row for each, which may have hits.

**Test.** `a_chosen_cell_that_reads_as_no_value_is_an_entry` in `query/tests/query/columns.rs`.
