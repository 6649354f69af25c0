# `/failure user=root/i` was refused

**Found by** the tester of fixes (a model).

**Showed.** Neither a search nor a rule could have it.

**Cause.** A regression of 06b93fe4, which did not take the flag `i` for a sign of a regular expression.

**Fix.** It is one.

**Test.** `a_path_does_not_swallow_the_terms_up_to_the_next_slash`.
