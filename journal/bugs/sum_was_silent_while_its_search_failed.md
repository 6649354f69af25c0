# A new sum was silent while its older lines could not be searched

**Found by** the tester of fixes (a model).

**Showed.** With one older file deleted, a sum of bytes far over its threshold never alerted.

**Cause.** A regression of 499d0ceb: the sum waited for a search for refunds that could not succeed.

**Fix.** After a failed search it alerts on the values that are known. A refund in the unread lines can then give a false alert, as it did before.

**Test.** `a_sliding_sum_alerts_on_what_is_known_if_its_search_fails`. It replaces the half of a test that demanded the silence.
