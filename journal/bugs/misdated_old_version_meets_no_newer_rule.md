# A misdated old version meets no newer rule

**Found by** a model; which one is not recorded.

**How it showed.** It takes a mistaken setting that would date the version past the retention.

**Cause.** Not recorded. This entry was written from the row in the [known issues](../../docs/known-issues.md).

**Fix.** No attempt is recorded.

**Test.** None.
