# A feed whose entries kept expiring could never be updated

**Found by** a tester (a model).

**Showed.** `list add` of 600,000 indicators never returned.

**Cause.** An update started again whenever the list had changed, and expiry changed it every few seconds.

**Fix.** A change that has been overtaken takes the list's turn, for which other changes wait. Expiry is late by the length of that update. [The design](../lists-read-as-what-they-are.md) has the rule.

**Test.** `an_update_that_others_keep_overtaking_still_commits` in `lists/tests/stored_lists/statements.rs`.
