# A limited token's hunts found the audit log

**How it showed.** A token for `web` and `_audit` saw sightings of an indicator that had only been searched for.

**Cause.** A token's sources replaced the rule that a name with `_` is searched only when named.

**Fix.** Both conditions apply.

**Test.** `a_source_with_an_underscore_is_searched_only_by_name_whatever_the_caller_may_see` in `crates/search/tests/cluster/bounds.rs`.
