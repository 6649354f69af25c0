# A limited token can time its way to other sources' names (open)

**How it showed.** A token limited to `web` got an empty answer one round trip later for a name that `hr` holds than for one that no source does.

**Cause.** Sources share segments, and a term's list is read before it is known whose blocks it names.

**Fix.** None yet, and none has been built. Terms keyed by source need a new format, and a lookup for each source in every hunt. A fixed number of
rounds would have to cover routers too, where a hit costs further rounds in each segment that is named.

**Test.** `crates/cli/tests/operation/timing.rs`, `known_issue_limited_token_timing_oracle`, which is expected to fail.
