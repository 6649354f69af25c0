# The page showed, exported or kept what was not asked

**Found by** the tester of the page (a model).

**Showed.** Drafts outlived signing out. An export had newer lines than the screen, and Copy link closed the tab's own range. A column named `404` moved. A test's outcome outlived its text. An excluded value was swept. Rules and alerts that failed to load stayed failed. A stage without its bar had no hint.

**Cause.** Each view kept or rebuilt a part of its state by itself.

**Fix.** Links and exports share one end, columns come from the outline, and one test says which failures are tried again. The tests of Copy link now follow the copied link, and not the tab's address.

**Test.** `page/test/shown.test.js`, and `query/tests/query/habits.rs` for the hint.
