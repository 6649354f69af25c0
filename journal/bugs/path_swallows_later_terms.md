# A path swallowed the terms after it

**Found by** the tester of clients and answers (a model).

**Showed.** `path:/admin OR path=/` was empty and complete.

**Cause.** All between two slashes was a regular expression.

**Fix.** That is refused with both spellings if it holds an operator or a field's test, and no sign of an expression. Saved rules keep their reading.

**Test.** `a_path_does_not_swallow_the_terms_up_to_the_next_slash` in `query/tests/query/ambiguity.rs`.
