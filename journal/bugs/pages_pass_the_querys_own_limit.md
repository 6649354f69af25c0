# A query with a `limit` stage gives every match if it is read in pages

**Found by** a tester (a model).

**How it showed.** `hit | limit 4` has four lines. Read in pages of three, it gives every match, since the stage starts afresh on each page. MCP always pages, so a model that follows the cursor of `| limit 50` gets all matches. Control: without pages it gives four.

**Cause**, as far as it was traced by reading the code of the time: search/src/coordinator/question.rs Question::search takes the least of both limits on each page, and the cursor carries no count.

**It stands.** No fix has been tried.

**Test.** `known_issue_pages_pass_the_querys_own_limit`, which is expected to fail.
