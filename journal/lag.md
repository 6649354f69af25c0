# Lag without a node's clock

## The problem

A file's age was the node's time minus the file's date, and a node that had heard of no listing took the time since the
last commit. With nodes 5 minutes slow, a file that had waited 18 s showed 0.0 s. After all nodes restarted, the last commit
might be two seconds old while other files had waited far longer. The promise checker had missed both: its nodes and store
shared a clock, and it restarted all nodes too quickly for files to pile up.

## Options

| Where a file's age comes from | Why not |
|---|---|
| The node's clock, with a warning about skew | A warning does not make the figure right |
| Only from listings, on the monotonic clock | After a restart there is no earlier listing, so a backfill of days would have no lag until it ended |
| An object written to the index area, as retention does | The logs may be in another store, and it costs a write |
| **The last listing that lacked the file, or the `Date` of the store's own replies, whichever gives less** | `Date` has steps of a second, so an age may be up to 2 s too high |

A source's `added_at` comes from the same clock. A directory's files are dated by the kernel, so that is asked. If the kernel's
clock is set back, files seem to come from the future, and their age is not known. A smaller step, or a file server's clock that is
ahead, still understates the age of files that landed while no node ran.

"Not known" is the largest duration, so it survives every `max` on its way to a status. It is `+Inf` in metrics and not `NaN`,
because an existing rule such as `spoor_lag_seconds > 120` would be silent on `NaN`.

A new source would have no known lag on other nodes for a second, which scripts would trip over. But a source that the last
heartbeat did not name is younger than that heartbeat, and none of its files can have waited longer.

## The check

The checker now sets the store's clock 5 minutes ahead, keeps all nodes down for a while, and also fails a lag that is older than the
sources. In runs of 75 s on three nodes, 0.2.0 broke the promise 27 times. With true clocks, or the store two days behind, that seed
did not catch it; a test of its own covers the restart.

The check also caught the first version of the fix, with the store two days behind: 172,801 s. A notification came before the first
listing, so no `Date` had been seen and the node's clock stood in. The date is now also taken from a HEAD.

## A file's date is only that of its last write

The rule above, "whichever gives less", was wrong for a file that is uploaded twice between two listings: 12.7 s were reported for one that had
waited 15.2 s behind listings that fell silent. Local logs had the same fault, and `first_line.rs` mended it by guessing at their earlier names, which a copy
to any other name defeated.

Now whatever a listing finds is at least as old as the last listing of the places where files land. That is the lag that was being reported anyway, so it
never rises by this; it only falls later. A new discoverer takes that age from its node. After every node has restarted it comes from a *watermark* in the catalog, which
each source moves every five minutes, and all together once a second at most.

| For after a restart | Why not |
|---|---|
| Say "not known" until what was found is indexed | One stuck file hides the figure for good |
| Note each file before it is reported | [A second commit for each file](waiting-files.md), and nothing for one that lands twice while no node runs |
| **A watermark** | The lag may be five minutes too high for the seconds that it takes to catch up |

## After an upgrade

The check with `--upgrade-from` 0.2.0, seed 2, gave 345 s only 48 s into the run. A source with no watermark went by `added_at`, which 0.2.0 took from
a node's clock, 300 s behind the store's. The skew only made the fault show: no release before 0.4.0 kept a watermark, so a source of two years
would have had a lag of two years until it caught up. The check's sources are too young to tell.

| For a source of an earlier release | Why not |
|---|---|
| Each file's own date | Too low for a log that grew while no node ran |
| The time of its last commit | Other files may have waited far longer |
| **The migration stores a watermark of "not known"** | A stuck file hides the figure while it is stuck, but only one that was waiting at the upgrade |

The note of waiting files turned an unknown age back into the source's age at the next restart. It now keeps it unknown.

## A lag above the source's age

One run showed 419 s at 366 s, under pauses of up to 55 s. It was not reproduced. Reading found two ways in which a whole pause is added: the
bucket's clock was bounded from above by when a request was *made*, and each node that passes a report on adds the time for which it may have been under way.
A slow reply no longer replaces a better reading of the clock, and reports carry the source's age, of which each node keeps the least and caps the lag by it.

## The backlog through a failover

`files_pending` showed 0 with 748,000 left, because a new leader and a new discoverer both start from nothing. The number of files found now travels with the
ages to every node. Until the source has been counted again, pending is that number less what the catalog has, and is marked as an estimate.
