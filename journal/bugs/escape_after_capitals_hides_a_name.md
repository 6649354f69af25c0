# A written `\t` after capitals hides the next word

**Found by** the tester of hunts (a model).

**How it showed.** `domain(evil.com)` misses `NOERROR\tevil.com`, with a backslash and a `t`.

**Cause.** It has the form of `CORP\tom.smith`, which is an account.

**Fix.** None. One more word in the list of those that are no domain would mend only this input. Reading all such text both ways would, but then `admin` meets
`CORP\nadmin`, and the reading of every Windows log with such an account changes. That was not tried.

**Test.** `known_issue_escape_after_capitals_hides_a_name` in `query/tests/query/decoding.rs`.

**Cost.** None yet.
