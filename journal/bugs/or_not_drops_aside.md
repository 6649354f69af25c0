# `x OR NOT y` found less than `x`

**How it showed.** A title above a CSV header was found by `x` alone, and not with the other branch.

**Cause.** An aside was passed over if the whole query matched an empty line.

**Fix.** It is found if the query holds through some term that an empty line does not pass. Both oracles had the old rule and were changed.

**Test.** `a_branch_that_finds_an_aside_does_so_beside_any_other` in `crates/query/tests/query/random.rs`.
