# A row paged again after its lookup changed

**Found by** a tester (a model), before any release had it.

**Showed.** A late line reopened a period, and its old rows paged again, because a list that the rule looks up had been updated. A new label or another order of `by` did the same.

**Cause.** A row was known by every column that more lines cannot change, in their order. That included what was computed from its keys.

**Fix.** A row is known by its keys alone, sorted by name, as long as the query keeps them all. A lookup before the `by` still makes another group when its list changes.

**Test.** `a_row_is_known_by_its_keys_whatever_their_order_and_whatever_is_computed_from_them` in `alerts/tests/alerts/scheduling.rs`.
