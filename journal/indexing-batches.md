# One lease, one batch, one commit

## The problem

The same code has to turn 230 small files a second into few segments, keep 32 cores busy in a backfill, and index one 10 GB
file quickly in under 1 GB. All figures are from a 32-core machine that was shared, with a load of 27 to 58, so CPU time
and the count of runnable threads say more than wall time. Logs are from `spoor-lab generate`, with no rules loaded.

## The design

The dispatcher forms the batch, so a lease is one reading thread, normally one segment, and one commit. Gathering the output
of many leases on each node was rejected without being built: 1,000 nodes would each hold a sliver of every second.

A batch of fresh files that is not full leaves 500 ms after the last, so the first file after a silence waits for nothing.
Backfill batches shrink from 512 MB to 128 MB with the backlog. A reader hands blocks to threads that are idle, which
covers both the single large file and the end of a backfill.

| `spoor node --cores 32` | Wall | CPU | Runnable indexing threads, mean | Peak memory |
|---|---|---|---|---|
| 16 GB in a directory | 4.1 s | 89 s | 28.6 | 2.0 GB |
| The same with `--cores 8` | 9.9 s | 78 s | 7.8 | 1.1 GB |
| 16 GB in a bucket, 30 ms a request | 5.1 s | 85 s | 27.6 | 2.1 GB |
| One 10 GB gzip file in that bucket | 10.6 s | 39 s | 3.6 | 0.51 GB |
| 100,000 files of 1.4 KB in a directory | 1.0 s | 6.1 s | 5.3 | 0.42 GB |
| The same in that bucket, 3.3 s of it in `source add` | 8.3 s | 20 s | 0.9 | 0.75 GB |

By wall time, 8 to 32 cores is 60% efficient, but the process got only 22 of the cores. It needs repeating on a quiet machine.
Tiny files do not fill the machine. In a bucket they run at about 20,000 a second, near what 768 requests in flight allow, and
S3 gives one prefix 5,500.

At 230 files a second the cluster made two segments a second. With 200 sources, the heartbeats and long polls of 1,000 idle
nodes added 0.04 of a core to the leader, called in process; TLS and sockets come on top and were not measured.

## Old lines beside new ones

An old file in one batch with a fresh one stretched their segment over both times, and then every segment that it was
merged into. It showed as a test of recent queries that failed in 6 of 96 runs. The dispatcher cannot prevent it, since only
a date in the key hints at a file's age, and many keys have none. So the job sorts *blocks* by the age of their newest line:
under 30 hours, 8 days, 64 days, or more. A usual batch still makes one segment, and none makes more than four at a cut.
Splitting at every gap in time would prune backfills better, but has no such bound. The test no longer avoids the case, and
a new one lands three ages together, both as a backfill and live.

## Leaving a file out

Segments and alert batches mix files. When one fails midway, or the commit refuses it, the job reads the others again rather than
unpicking its output. That doubles the cost of a rare batch and needs no undo in the index or the alert writer. The retry stays in
the job, since a file that changes without pause would otherwise spoil the same neighbours' next batch too.

## Files that crash the process

Lost leases cannot tell a bad file from a killed machine, so they only make a file a suspect. A child process reads suspects, and
three deaths on one file fail it. In a cluster of one the count of lost leases dies with the node, so each job also leaves a small
local file, which a restarted node reads. A file that makes the code hang is not caught: it stays pending, and lag grows.

## Measured alternatives and wrong guesses

- **Local files through the store client** (`experiments/local-reads`) made 100,000 tiny files take 8.5 s and 27 CPU-seconds, 12
  of them in the kernel. Reading on the indexing thread, with a version check after each read, took 1.3 s and 7.9.
- **Threads that stood idle early in a backfill** were first blamed on fetching too far ahead, then on the store's listen queue. Sampling
  thread states showed up to 17 of 32 in uninterruptible sleep. The test program used the system allocator; the real binary, with mimalloc, showed
  none. The fetch window that starts at 6 MB and widens only while its reader waits dates from the first guess. It was kept because
  peak memory fell from 3.2 to 2.9 GB.
- **Niceness 15** for a backfill got 5 cores of the shared machine at a load of 50, and niceness 10 got 9.5. It is 10, and 5 for fresh files.
