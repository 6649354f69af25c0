# `| count by u | count` printed 0 and exited with 0

**Found by** a tester of clients, a model.

**Cause.** Only a pipeline's first aggregate was asked whether it had counted nothing.

**Fix.** The last is asked too.

**Test.** `exit_codes_tell_matches_from_none_and_from_errors`.
