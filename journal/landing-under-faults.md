# From landing to alert, under faults

## Where the time goes

Real runs mix these waits with those of a busy machine. `cargo test -p spoor-simulation --test landing -- --nocapture` runs the real discovery, leases,
catalog and delivery on simulated time, with S3's latency and 1% errors. Computing is free there. Four nodes take ten files a second in twelve polled sources.
Each row has the 720 files of six seeds that landed from 2 s before the fault until 10 s after, so its p99 is harsher than an hour's.

| | p50, s | p99 | Longest | What the slowest wait for, by the code's timers |
|---|--:|--:|--:|---|
| No fault | 1.2 | 2.2 | 2.8 | Up to 1 s for the poll, 0.5 s for a batch, and two commits |
| A follower is killed | 1.2 | 4.7 | 5.5 | 3 s until its duties move, or its lease is overdue |
| It is paused or cut off | 1.3 | 5.0 | 5.4 | The same |
| The leader is killed or paused | 1.4 | 4.6 | 5.1 | 2.75 s and a few reads until another leads |
| The leader is cut off | 1.3 | 3.8 | 4.7 | 1.5 s until its support lapses |
| The leader and a follower go silent | 1.6 | 7.8 | 8.4 | Both in turn: a new leader gives each node 3 s to report |

All are within the targets of 5 s, and 10 s under a fault, and were so before. No timer was changed.

## After the store has failed for minutes

**The backlog drained at two leases a second.** When reads came back before writes, batches failed, and each failure halves a batch. After every lease of the fresh
lane the next waited 500 ms to gather files, even with hundreds queued. A minute after the store was back, 163 of 1,950 files still waited. Now a lease starts that wait only if it
took all there was.

That passed on three seeds, and an unrelated change of timing showed that it was not enough: a new file waited 27 s. Batches had been halved down to single files, which drain at 20 a second.
A batch under 8 MB is now not halved for the store's errors. Over 20 seeds, files that land in the first 10 s then alert within 3.1 s.

**New files stood behind the backlog.** Within a source the fresh lane was first in, first out.

| Option | Why not |
|---|---|
| Newest first | Every thread is still busy with a batch of 256 MB, and the oldest files starve |
| Send late files to the backfill's lane | A quiet source's file is found up to 45 s late, and would wait behind a backfill's batches |
| **A queue of their own** | A file that has waited 10 s goes there. It gets half of the fresh lane's threads, and if it needs more, the backfill's, ahead of any backfill. [A few are its own](slowest-alerts.md#late-files-waited-for-ever) even while new files wait |

Simulated time cannot show that gain, since a backlog costs no computing there. A test of the queue checks the order.

## A wrong guess

With two nodes silent, one alert seemed never to come. The test's webhook read alerts from a message's text, and a full message names the rest only by ID.

## What an outage left behind

**A full queue.** With room for 60 files and 800 waiting, some new files had not alerted a minute after the store was back. There were two causes. Finding files that have no room did not count as activity, so the source
was polled as a quiet one. Mending that alone gave 16 s. And a new file had to wait for room like any other. It now has a reserve of half the queue, which is open only while files get done, or the outage would fill that too.
With both, the longest wait is under 5 s.

**Lost standing.** A node's probe of the store counted as failed if the leader had written three times meanwhile. One that hung since the outage met that at once. A probe is now sent anew every 2 s, and timed only in seconds in
which the leader writes. And while no writes worked, every follower kept trying to swap the head, so the leader lost the race when they did. A follower now waits until a write is answered, and gives the leader as long again, up to 2 s.
