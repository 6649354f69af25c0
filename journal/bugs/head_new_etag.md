# A new ETag on the head stopped all commits

**Showed.** After `touch` on `catalog/head`, nothing was indexed again, while `/readyz` said 200.

**Cause.** A head with a known counter was ignored, tag and all, so every swap named the old tag.

**Fix.** A read of the store that gives the same write and nonce updates the tag.

**Test.** `a_head_that_only_got_a_new_tag_is_still_swapped` in `catalog/tests/catalog/histories.rs`, and the simulation.
