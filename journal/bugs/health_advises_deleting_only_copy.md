# Health advised deleting an only copy

**Found by** the tester of the page (a model).

**Showed.** For a deleted plain log it said that answers are partial, and advised `source dismiss`.

**Cause.** It took every gone file for a lost one.

**Fix.** It counts only those that the list of files gives as unreadable.

**Test.** "a file that has gone is no fault while the index has its copy" in `page/test/health.test.js`.
