# The outline dropped `@source` and `@file`

**Found by** the tester of clients and answers (a model).

**Showed.** The page's histogram and top values counted other sources.

**Cause.** `matching` was spelt from the filter after those tests had been taken out.

**Fix.** It is spelt from the whole filter, as a query's display is.

**Test.** `what_matches_keeps_the_tests_of_source_and_file` in `query/src/parse/outline.rs`.
