# A negation blanked `@file` and `@source`

**Found by** a tester (a model).

**Showed.** With any `!=` or `NOT` in the query, `where` saw a field made of `@file` or `@source` as made of empty text.

**Cause.** A negation copied the steps into the filter's tree, where they ran without the line's origin.

**Fix.** The steps are no longer copied. `Computation::finds` runs them with all readings and then as written, and the matcher's context has the origin. See [the decision](../steps-and-readings.md).

**Test.** `pipelines_model.rs` in `query/tests/query`.
