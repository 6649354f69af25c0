# Statistics told what others had hunted

**Found by** the tester of clients and answers (a model).

**Showed.** A remembered answer had lines and `blocks: 0`.

**Cause.** Answers were remembered by their job alone.

**Fix.** They are remembered by user too. Cost: each user's first hunt reads its blocks. Caches of the index are still shared.

**Test.** `statistics_do_not_tell_that_another_user_has_run_the_same_hunt` in `cli/tests/operation/access.rs`.
