# Lost matches counted twice after a new time setting

**Found by** a tester (a model).

**How it showed.** Three matches were counted and their batch was lost. After `--time-field` and indexing again, four lines paged under a threshold of five.

**Cause.** A match that was recorded again was paired with its lost self by its time, which the setting had changed.

**Fix.** Those that are left are paired without their times.

**Test.** `so_does_one_that_new_settings_give_another_time`.

**Cost.** None. A lost self that has left memory is found only within two spans of its new time.
