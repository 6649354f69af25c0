# The columns of a Zeek feed were shifted

**Found by** a tester (a model).

**Showed.** `--column indicator` took the types, so nothing alerted.

**Cause.** `#fields` counted as a title.

**Fix.** A comment is the header only if it has as many cells as the rows, without its mark. [The design](../lists-read-as-what-they-are.md) has the rule.

**Test.** `a_feed_needs_no_options` in `lists/tests/stored_lists/formats.rs`.
