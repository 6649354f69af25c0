# Counting rules when files come in any order

**Problem.** Files arrive hours late and from many indexers, and the node that counts may restart. Engines that poll by
event time miss late files; those that keep a queue assume order.

**Design.** Indexers record each match with its group and value. One pure state machine reads those in commit order, and
its state is stored in the same transaction as its cursor and its alerts. This was chosen by reasoning and checked
against brute force; no alternative was built or timed.

- **No watermark.** A watermark drops what is later than it, and one record dated 2099 would move it for good. Matches
  are kept in time order per group, and are forgotten by *arrival*.
- **Judge per batch, not per match.** One sweep over each changed group tries every window that holds a new match.
  Trying windows at each arrival is quadratic for a sum over a busy group.
- **One alert per span.** Resetting the count after an alert turns 1,000 failed logins into 333 alerts for "3 in 5
  minutes". A window that alerts settles a whole span instead. The price: matches in a settled span cannot help a window
  that straddles its end.
- **Ceilings wait.** `count < 3` is true at every first match, and in some sliding window at the edge of every burst.
  Such rules get windows that open at a match, judged a span and two minutes after it arrived. A file later than that cannot undo
  an alert.
- **Lines are not kept.** A match names the place where it was recorded. [counting-keeps-its-inputs](counting-keeps-its-inputs.md) says why.

**What is promised.** Which line completes a window depends on the order of arrival, and so does the alert's ID, which
follows from the rule, the group and that line. The commit order is fixed, so only one outcome is ever recorded. For any
order, every alert's window truly meets the condition, and every window that does is alerted or overlaps a span that
was. The test checks both on 600 shuffled histories, storing and restoring the state after each batch.

## Whose clock

Up to 0.2.0, windows closed and were forgotten by the counting node's wall clock, against arrival times from the leader's. With
the first 5 minutes fast, `count < 3` fired at 1 on three lines. Two days fast for a moment, every window was forgotten, and not
as overflow. The simulation had wrong clocks all along, but each of its groups lay in one file, so no verdict rested on state kept
between commits. With groups that span six files and a two-day jump, 21 of 24 seeds failed: 9 closed early, 9 lost an alert, 3 alerted twice.

| Option | Why not |
|---|---|
| The earlier of the node's and the store's clock, as retention uses | With a directory for a store they are one clock. It also makes a verdict rest on two clocks, not on none |
| The median of the members' clocks | A cluster of one, or a bad time server, is all wrong together |
| Event time: a later match closes the window | One stray line from 2099 closes everything, and a quiet rule never closes |
| **A stopwatch stored with the windows** | Chosen. The others were rejected by reasoning, and not built |

Each owner goes on from the stored reading by its monotonic clock, so the stopwatch can fall behind real time but never pass it. A
match happened before it arrived, so one span after its arrival its window is over, without comparing event time with anything. That
also mends a fault that needs no wrong clock: logs delivered ten minutes late, a file every three, closed a 5-minute window after each file.

The price is that a ceiling rule over old logs waits a whole span where it waited two minutes; a backtest answers at once. The reading is
stored every 30 s while a window waits, or a window longer than a node's life would never close. A step counts for at most 30 s, since a node that stood
still may have stood with the indexers.

Chained rules had two more ways to close early. While counting was behind, a finding was stamped with the last caught-up reading, so a
ceiling over it was due as soon as counting caught up; it now has the arrival of its matches. And a finding of a waiting rule is dated by
its last match but comes up to a span and two minutes later, so a ceiling adds the longest such wait among its inputs.

## Whose sources

An alert belonged to the source of the line that completed it, so a token limited to that source saw sums and times of the others. Counting each
source apart would close that and break rules that join sources on purpose. Hiding every alert of a rule with no `sources` would hide nearly
all. So each match keeps its source (40 to 48 bytes), and an alert is shown to whoever may read all that it counted. What is left is that an
alert over one's own lines tells that no other source added to that window.
