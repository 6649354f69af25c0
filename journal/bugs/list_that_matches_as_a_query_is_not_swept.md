# A pasted list that also matches as a query is not swept

**How it showed.** The page runs `dst=10.0.0.3` above `site=evil.example` as one query. If some line holds both, those that hold only one are not shown.

**Cause.** The text is as good a query as a list, and the page sweeps too only where the query finds nothing.

**Fix.** Two or more lines of indicators with no operator are swept whatever the query finds, and the sweep is shown above its lines.

**Cost.** Such a query, if it was meant as one, has a second answer and its lookups.

**Test.** `crates/node/page/test/lists.test.js`, "lines that find something together are also swept".
