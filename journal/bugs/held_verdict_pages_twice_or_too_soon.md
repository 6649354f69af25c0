# A held verdict can page twice, or too soon

**Found by** a model; which one is not recorded.

**How it showed.** Editing its rule's query can page the window twice. Adding its source again while a file is denied can release a false low count.

**Cause.** Not recorded. This entry was written from the row in the [known issues](../../docs/known-issues.md).

**Fix.** No attempt is recorded.

**Test.** None.
