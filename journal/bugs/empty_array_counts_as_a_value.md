# An empty array was measured as a value

**Found by** the tester of clients and answers (a model).

**Showed.** `distinct(f)` was one too high and `min(f)` was `[]`.

**Cause.** An empty array has a node of its own, so that `fields` can show it.

**Fix.** Measures skip it. `f=null` is unchanged, since `[]` is not null and saved rules test that.

**Test.** `an_empty_array_has_no_value_to_measure` in `query/tests/query/aggregates.rs`.
