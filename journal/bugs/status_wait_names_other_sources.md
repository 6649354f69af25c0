# Routes passed over a limited token's sources

**Found by** the tester of clients and answers (a model).

**Showed.** `status --wait` gave another source's error. `files_skipped` counted other sources' files (`skipped_count_tells_of_other_kinds`). `/outline` refused a pattern (`outline_refuses_limited_tokens_pattern`).

**Cause.** Each route applies the limit itself.

**Fix.** Only the caller's sources are settled, the count is withheld, and the pattern is expanded. Rights are still checked by route.

**Test.** `a_limited_token_waits_only_for_its_own_sources` and the two after it in `cli/tests/operation/access.rs`.
