# A table of ranges found no row

**Found by** a tester (a model).

**Showed.** `lookup` gave null inside ranges that were numbers or had no header.

**Cause.** Only addresses under `start` and `end` made a range.

**Fix.** The titles or the first rows settle that two columns are a range, whose ends may be numbers. [The design](../lists-read-as-what-they-are.md) has the rule.

**Test.** `a_key_is_its_whole_cell_whatever_stands_around_it` in `lists/tests/stored_lists/keys.rs`.
