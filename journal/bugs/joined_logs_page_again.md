# Two logs that are joined page again for the second

**Found by** a tester of the latest fixes, a model.

**Showed.** A name holds A, then B of other times, then A and B. All of B alerts again. Searches are right.

**Cause.** From reading only: the text extends A, so `rewritten` in `pipeline/lineage.rs` leaves out B, whose matches are then not compared.

**Fix.** If a version extends an earlier file of its name, the one that it overwrites is searched for and compared like any other that stays.

**Test.** `two_logs_that_are_joined_page_for_neither_again` in `indexer/tests/indexing/overwrites.rs`.
