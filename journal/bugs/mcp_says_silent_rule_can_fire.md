# MCP says that a rule can fire although only a correlation reads it

**Found by** a tester (a model).

**How it showed.** A rule that a correlation reads never alerts by itself. MCP's `rules` still says that it `can_fire`, and `alerts` for it is empty and `complete` with no note, so a model takes its silence for an all-clear while it matches (P149; internals/api.md, "MCP"). Control: without the correlation it alerts.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/api/mcp/tools.rs:237 ignores alerts_by_itself.

**Fix.** `can_fire` also asks whether the rule alerts by itself. An empty list of such a rule's alerts has a warning, on the command line too.

**Test.** `the_silence_of_a_rule_that_only_feeds_a_correlation_is_no_all_clear` in `cli/tests/operation/mcp.rs`.
