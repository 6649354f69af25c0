# Triage beside immutable alerts

Ten thousand alerts a day, each changed a few times, are too many for the snapshot. `--status open` must also know the state of every alert that it passes.

| Option | Fault |
|---|---|
| An object for each alert, by ID | One read for each alert listed, and 100,000 writes to close a storm, with no way to make them whole |
| Rows in the ledger | A new table and command in the catalog, and a storm's closing in its log |
| A log of changes, read by every node | Memory and start-up time that grow for years |
| **Pages in the alerts' own order, each named by a register** | Recent alerts share one page, which many want to change |

A page keeps an event once, with ranges of entries, so closing 20,000 alerts adds a few ranges. It is halved at 512 KiB.

## Many at once

At first each change rewrote its page by compare-and-swap. On a simulated S3, forty changes that began at one instant on eight nodes took 12 s. In a trial, 222 of 400 were refused after a minute.

| Option | Fault |
|---|---|
| A node joins its waiting changes into one commit | Nodes still take turns at the page, so the wait grows with their number. And each change is bound to its caller's token, so one revocation would fail them all |
| Send every change to one node | A call, a failover, and the same trouble with tokens |
| **A new register for each change, which a duty folds into the pages** | Readers merge the two. Every node holds a few seconds of changes |

No two changes name the same register, so none is refused, and the leader writes those that wait together in one head. A register's version is its place in the order.
Each event keeps that in its page, so changes can be folded in any order. That matters when a page is lost: its changes stay in their registers until it is back, and the others go on.
Three nodes on `spoor-lab store` at S3's latency took 400 closes, sent at once over HTTP, in 1.4 to 2.0 s, and refused none. That is three runs of an unoptimised build at a load of 90 on 32 cores.

An erasure is a change too, committed with the batch that loses the line. It gives those alerts a copy of each event without its comment, since one comment may be on thousands.

## Rights and exceptions

Readers' tokens are in dashboards and scripts today. Letting them close alerts at an upgrade would have widened their rights in silence, so there is a new role.
A change looks its alerts up as `Caller::in_role`, to whom the sources that they only read do not exist. The first version asked for the role on any source.

An exception takes its values from the index and not from the alert's copy, since a table's row has no header there. It escapes them: a logged `*` would otherwise excuse every line.
Its ID was first the alert's alone, so a second one replaced the first in silence. It now has a hash of the fields too.
