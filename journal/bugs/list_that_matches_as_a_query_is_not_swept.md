# A pasted list that also matches as a query is not swept

**How it showed.** The page runs `dst=10.0.0.3` above `site=evil.example` as one query. If some line holds both, those that hold only one are not shown.

**Cause.** The text is as good a query as a list, and the page sweeps too only where the query finds nothing.

**Open.** No fix was tried. Sweeping always would put a second answer under every query of several lines. "Sweep as a list" overrules the guess.

**Test.** `known_issue_list_that_matches_as_a_query_is_not_swept` in `crates/node/page/test/lists.test.js`.
