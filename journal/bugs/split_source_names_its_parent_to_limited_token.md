# A token that is limited to a source which was split off learns the name of the source that it came from

**Found by** a tester (a model).

**How it showed.** A kind of log is split off from `aws-other`. A token that is limited to the new source is told that other source's name, and in the exclusions the kinds of further ones, although to it other sources do not exist (P73). Control: a token of a source that was there from the start is told neither.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/api/sources.rs:66 gives the settings whole, with `split_from` and `exclude`.

**Fix.** A limited token is given no `exclude`, and `split_from` only if it may read that source.

**Test.** `a_limited_token_is_not_told_what_its_source_leaves_out` in `cli/tests/operation/access.rs`.
