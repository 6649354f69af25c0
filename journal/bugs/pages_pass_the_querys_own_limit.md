# A query with a `limit` stage gives every match if it is read in pages

**Found by** a tester (a model).

**How it showed.** `hit | limit 4` has four lines. Read in pages of three, it gives every match, since the stage starts afresh on each page. MCP always pages, so a model that follows the cursor of `| limit 50` gets all matches. Control: without pages it gives four.

**Cause**, as far as it was traced by reading the code of the time: search/src/coordinator/question.rs Question::search takes the least of both limits on each page, and the cursor carries no count.

**Fix.** The cursor carries how many lines its pages have given, and the page that reaches the query's `limit` gives no cursor. The count follows the cursor's other parts, where nodes of 0.5.0 pass over it.

**Test.** `all_pages_together_keep_to_the_querys_own_limit` in `search/tests/cluster/snapshots.rs`.
