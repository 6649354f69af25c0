# Two logs that are joined page again for the second (open)

**Found by** a tester of the latest fixes, a model.

**Showed.** A name holds A, then B of other times, then A and B. All of B alerts again. Searches are right.

**Cause.** From reading only: the text extends A, so `rewritten` in `pipeline/lineage.rs` leaves out B, whose matches are then not compared.

**Stands.** No fix has been tried.

**Test.** `known_issue_joined_logs_page_again_for_the_second` in `indexer/tests/indexing/overwrites.rs`.
