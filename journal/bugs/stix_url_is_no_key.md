# A URL from STIX was no key

**Found by** a tester (a model).

**Showed.** `url in list(feed)` missed the URL of a pattern.

**Cause.** The entry had the whole pattern as its text, and a URL is compared by its text.

**Fix.** An entry has its value as its text, and the pattern in its row. [The design](../lists-read-as-what-they-are.md) has the rule.

**Test.** `a_key_is_its_whole_cell_whatever_stands_around_it` in `lists/tests/stored_lists/keys.rs`.
