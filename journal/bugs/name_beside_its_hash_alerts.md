# A file name beside its hash alerted

**Found by** a tester (a model).

**Showed.** Every `rundll32.exe` alerted.

**Cause.** The name was left out only within one JSON object, and only by its ending.

**Fix.** The typed readers judge a file object as a whole, and a table goes by its titles. [The design](../lists-read-as-what-they-are.md) has the rule.

**Test.** `stix_and_misp_give_only_their_indicators_and_attributes` in `lists/tests/stored_lists/formats.rs`.
