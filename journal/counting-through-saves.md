# Counting through saves of the rules

Counting compared today's rules with those that it last saw, and applied today's to matches of any age. A hash of a rule's text stood for "the same rule".
Twelve bugs came of that. The options were weighed by reasoning, and only the chosen ones were built.

## Which rules count a match

| Option | |
|---|---|
| A save waits until counting has caught up | A stuck shard would block the very edit that could free it |
| A register for each earlier edition, which keeps its blobs | A copy of all rules for each save, and one more thing that can be lost |
| **The rules' own blob lists what each save replaced, and the last batch before it** | No further read. A save drops the entries that all shards have passed |

Each shard stores its cursor once after a save, so that the list can shrink. A partition stays until its shards have passed the save that ended its rule.
A file that was being indexed during a save comes after it, with the old rule's tallies. Those count that the new rule makes of the same line.

## What a rule keeps

Each save gives each counting rule a *life* (`rules/src/life.rs`). It holds the shape, which is now a name that the save hands out, and says when the rule
last missed lines, changed its filters or changed its window. So a shard learns the same from the newest edition as from all of them, and tallies need no new field.

| Problem | Rejected | Chosen |
|---|---|---|
| A new span or kind of window | Rebuild from the matches: a year's, for each edit. Cut mutes as they are read: a longer one would stay in a page that nobody asks for | The rule's pages come back once |
| A silenced threshold's mutes | Drop them when it alerts again: a reader that is off for a moment would count the burst twice | They are marked, and mute only what is passed on |
| A filter changes inside a waiting window | Give no verdict: one exception would cost every group its alert | The search under the new filters decides which earlier matches count |

## Format 4

Nodes of format 4 read all that is stored meanwhile. Lives and the list of saves trail the rules, the state of searches trails the windows, and a silent mute
is one bit of its batch. Shapes of their own, a finding's several sources, an alert's readings and a partial replay wait for format 5.

So do the searches of sums and for findings. The first version made them at once, and a run with the released program showed it reading those windows, but
counting what was found beside its twin: 180 for two payments of 60. Until format 5, a sum alerts as it did, and such a reader's verdicts wait.

## Costs

- A silenced threshold keeps the matches under its findings, at 88 bytes each, as one that a sequence reads always did.
- A change of span reads and writes all the rule's pages.
- After a change of filters, each waiting window with an earlier match needs a search.

## The model

`counting/saves.rs` makes 50 random saves, files and stops a seed, in four settings of memory and shards, and compares every alert's window and value with a plain count.
Seed 1523 failed by the test's own fault: its scans took ten minutes, and it looked before the window had waited its hour. It now waits for the backlog first.
It leaves out new readers of a divided rule, which is a [known issue](../docs/known-issues.md), and lines whose outcome hangs on matches that an alert had covered.
