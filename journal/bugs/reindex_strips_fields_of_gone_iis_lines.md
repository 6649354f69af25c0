# Indexing again took the fields from gone rows

**Found by** the tester of changing files (a model).

**Showed.** Requests that had been cut out of an IIS log were no longer found by `c-ip`.

**Cause.** They were read without `#Fields`. So were Zeek's rows and flow logs without theirs.

**Fix.** The header is written again from what each block knows of it. Those lines become no asides.

**Test.** `rows_that_were_cut_out_of_a_table_keep_their_fields_when_they_are_indexed_again` in `indexer/tests/indexing/rereading.rs`.
