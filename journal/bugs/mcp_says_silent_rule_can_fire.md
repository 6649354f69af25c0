# MCP says that a rule can fire although only a correlation reads it

**Found by** a tester (a model).

**How it showed.** A rule that a correlation reads never alerts by itself. MCP's `rules` still says that it `can_fire`, and `alerts` for it is empty and `complete` with no note, so a model takes its silence for an all-clear while it matches (P149; internals/api.md, "MCP"). Control: without the correlation it alerts.

**Cause**, as far as it was traced by reading the code of 0.5.0: node/src/api/mcp/tools.rs:237 ignores alerts_by_itself.

**It stands.** No fix has been tried.

**Test.** `known_issue_mcp_says_silent_rule_can_fire`, which is expected to fail.
