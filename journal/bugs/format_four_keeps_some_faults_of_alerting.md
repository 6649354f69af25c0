# Some faults of alerting stay while format 4 is in force

**Found by** the developers (models).

**Mended under that format too.** A verdict waits for denied files, as long as an upgraded node counts.

**Still open.** A node of format 4 may take over any duty at any moment, and its code cannot be changed. No fix was built, and all these end with the upgrade.

| How it shows | What that node would do with the fix's state |
|---|---|
| An edit empties a busy rule's windows, or its readers' | It takes a rule's shape from its text, and drops the windows of any other |
| A due verdict is dropped with its rule | It passes a save without a last round, and deletes a shard that only has debts |
| A new sum ignores older refunds | It counts a line that was searched for beside its twin. [That was seen](../counting-through-saves.md#format-4) |
| Only 10,000 rejected messages are set aside | It knows only the one register, so further ones would never be sent |

**Test.** The two `known_issue_under_format_four_` tests in `counting/edits.rs` show the first two.

**Cost.** None.
