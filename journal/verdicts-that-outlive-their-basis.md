# Verdicts that outlive what they wait for

A low count waits for files, and meanwhile its source, its rule or its stored window may go.

## A removed source

It had no lag any more, which counted as all read, so the removal alone paged a count of two for a host with three lines.

Counting could have given up whatever it was holding when it saw the source go. But it may be down or behind then, and a window that is not yet due
is not held. To give up every open window would lose true alerts whenever any source is removed. So the removal first notes what the source leaves
unread, and a window is tested against that note when it is judged. A rebuild and a debt then need nothing more.

## A debt whose blob is lost

The plan was to make a debt only a rule version and a time range, and to delete its stored windows. That deletes nothing yet: nodes of format 5 read
and write those blobs, and their debts must still open. It would also read the rule's matches again at every try.
So the blob stays as the quick way, and the catalog also keeps the rules' versions and what a rebuild needs.

A rebuild dates matches only to within a twentieth of their age, so it cannot tell exactly which windows were due at the save. It judges all that were open. Their
lines are searched for first, so those verdicts are true too.

A debt was also dropped once it outlasted the retention of alerts. It needed the batches only for the line that it shows, so now it lets them go and stays.

## An edit of the query

The debt and the new life of the rule muted each other only if they had the same shape. Now any alert of the same ID and group mutes.
That works within one shard. If the old rule had a shard of its own, the new one starts in the root. The debt nearly always alerts first,
since the new life's window opens with the stuck file's lines and waits a span. So the debt's alert names the new life as the one that it mutes, and
that life's shard reads it from its batch. This costs one read for each section of alerts of an edited rule whose window waits, and only once some rule has had a shard.

That left three ways to page twice: the new rule's window slides, its shard is behind the debt's batch, or both commit at the same moment. Now every edited rule reads
such alerts, up to its snapshot and before its matches. A commit that pages a rule which another shard owes or counts changes a register of its own, and holds only if the other's is unchanged.

| For the same moment | Why not |
|---|---|
| Move the debt to the new life's shard | That may have been divided again by then, and a debt covers one range of groups |
| Depend on the other shard's cursor | It changes in every round, so a busy shard would starve the debt |
| One register that both change | The halves of the new life would refuse each other for as long as a file is stuck |
| A register for each shard, and a refused shard starts again | Built first. While the new life paged in every round, the debt was not paid in 15 s |
| **The same, and a refused payment reads the new alerts and commits again** | Chosen. It then races for one commit, and not for a search and a round |

## A duty that seemed to work

A shard that is set apart stores its windows only every 10 s. After a failed write of alerts it went back, and repeated rounds that raised nothing. Each of those ended
the series of failures, so the node kept the duty. Now only a round that reaches the last batch does.

With twelve such rounds and writes that fail after a second, the alert took 206 s, and now takes 42 s. With writes that fail at once it took 77 s, and now 25 s.
Three versions of the test passed without the fix: the root stores every round, and a write that hangs for 3 s or more is caught by the watch on each step.
