# Sigma's `'null'` matched a null

**Found by** the tester of clients (a model).

**Showed.** The filter `user: 'null'` silenced the alert for `{"user":null}`.

**Cause.** It became the query `f=null`, which matches a null by design.

**Fix.** It becomes `f=null f=*null*`. In `[null,"/dev/null"]` the two pass on different elements, which stays a known issue: one exact test needs new syntax. A regular expression is not one, since it looks inside objects, and mappings loosen only patterns.

**Test.** `quoted_null_is_text` in `rules/tests/rules/modifiers.rs`.
