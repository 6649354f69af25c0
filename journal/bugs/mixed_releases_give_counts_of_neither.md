# Beside nodes of 0.4.0, the count of an address can lie between the two releases' counts

**Found by** a tester (a model).

**How it showed.** While nodes of 0.4.0 and of this release run together, each matches its slices of a search by its own rules for spellings. A complete count of `ip=ADDRESS`, or a sweep's of a hash, then lies somewhere between the two releases', by who was given which slice, and an old node gives it with no warning. Promises: upgrading.md (until the survey ends, answers are those of 0.4.0), P4, P7. Control: a word, which both releases match alike.

**Cause**, as far as it was traced by reading the code of 0.5.0: query/src/spellings.rs makes an indicator's other spellings where its test is compiled, on each node, with no look at the format in force.

**It stands.** Three ways were weighed by reading, and none was built. A coordinator of 0.4.0 cannot be made to say "partial". Matching as 0.4.0 does would need a switch in every matcher, worker and cache of compiled jobs, which is code that only serves an old program. Keeping slices within one release would leave the first new node to search alone. The count is never below 0.4.0's, and this ends with the last node of 0.4.0.

**Test.** `known_issue_mixed_releases_give_counts_of_neither`, which is expected to fail.
