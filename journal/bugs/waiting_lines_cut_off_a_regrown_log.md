# Waiting lines that are cut off a log leave no gap

**Found by** a model; which one is not recorded.

**How it showed.** The log keeps its first 4 KiB, and grows past its listed size.

**Cause.** Not recorded. This entry was written from the row in the [known issues](../../docs/known-issues.md).

**Fix.** No attempt is recorded.

**Test.** None.
