# Triage beside immutable alerts

Ten thousand alerts a day, each changed a few times, are too many for the snapshot. `--status open` must also know the state of every alert that it passes.

| Option | Fault |
|---|---|
| An object for each alert, by ID | One read for each alert listed, and 100,000 writes to close a storm, with no way to make them whole |
| Rows in the ledger | A new table and command in the catalog, and a storm's closing in its log |
| A log of changes, read by every node | Memory and start-up time that grow for years |
| **Pages in the alerts' own order, each named by a register** | Changes to recent alerts take turns at one page |

A page keeps an event once, with ranges of entries, so closing 20,000 alerts adds a few ranges. It is halved at 512 KiB.

The price was measured on a simulated S3 that fails 1% of requests. Forty changes, begun at one instant on eight nodes, all got through in 12 s. That is three a second,
against a mean of 0.35 for 10,000 alerts a day with three changes each. An agent that changes every alert of a storm singly would outrun it, and should send several IDs at once.
A node could join its waiting changes into one commit, but each is bound to its own caller's token, so one revocation would fail them all. We left that.

Readers' tokens are in dashboards and scripts today. Letting them close alerts at an upgrade would have widened their rights in silence, so there is a new role.

An exception takes its values from the index and not from the alert's copy, since a table's row has no header there. It escapes them: a logged `*` would otherwise excuse every line.
