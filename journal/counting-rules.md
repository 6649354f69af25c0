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
  Such rules get windows that open at a match, judged two minutes after they end. A file later than that cannot undo
  the verdict.
- **Lines are not kept.** A threshold is always completed by a match of the current batch, so stored matches need no
  text. A waiting rule keeps only the first and last line of each span of time, one of which is in any window.

**What is promised.** Which line completes a window depends on the order of arrival, and so does the alert's ID, which
follows from the rule, the group and that line. The commit order is fixed, so only one outcome is ever recorded. For any
order, every alert's window truly meets the condition, and every window that does is alerted or overlaps a span that
was. The test checks both on 600 shuffled histories, storing and restoring the state after each batch.
