# A revoked indicator alerted through its observable

**Found by** a tester (a model).

**Showed.** Its value stayed in the list.

**Cause.** Every object that mentioned a value listed it.

**Fix.** The reader of STIX takes only indicators, unless the file has none. [The design](../lists-read-as-what-they-are.md) has the rule.

**Test.** `stix_and_misp_give_only_their_indicators_and_attributes` in `lists/tests/stored_lists/formats.rs`.
