# A SlowDown at `source add` made history page

**Found by** the tester of outside services (a model).

**Showed.** Every old object that had been uploaded in parts paged.

**Cause.** Any failure to list the unfinished uploads was stored as "this role may not".

**Fix.** The refusal keeps its kind, and only a denial is stored. Otherwise `source add` fails, and can be repeated.

**Test.** `a_listing_of_uploads_that_fails_says_whether_that_may_pass` in `store/tests/replies.rs`.
