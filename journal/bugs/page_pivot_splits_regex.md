# A pivot cut a regular expression in two

**Showed.** Exclude on `cmd:/mimikatz|rubeus/i` put the new term inside the expression, and the answer was a complete zero.

**Cause.** The page found the first stage, aliases and the words to highlight with regular expressions of its own, which knew less than the
parser.

**Fix.** `POST /outline` gives the filter, the stages, the field columns and the sought texts, and the page's own parsing is gone. The node
checks by parsing that a term after the filter only narrows it, which also mends `cmd:/etc` followed by a value with a slash. Each search
costs one more request, which reads no store.

**Test.** `pivots.test.js`, "a pivot keeps the meaning of the query that it narrows", and the tests in `query/src/parse/outline.rs`.
