# Files that keep failing

**Problem.** A file that had trouble came back to its first place in the queue. A hundred such files were always ahead of any later one in the queue of late files, which has half the threads.
The backfill had the same fault, with large files and within a source. And a few objects whose reads hung had their whole source tried in turn, a minute for each.

| Option | Verdict |
|---|---|
| Charge each retry to its source's share | It orders the queue, but sound files still share batches with failing ones, and wait for their reads. Retries would also run the common clock ahead, which puts a quiet source behind a flood |
| Keep every retry apart | After an outage all files are retries, and would get a quarter of the threads. A sound file with one passing error would wait behind sources that fail for good |
| One set of threads for failing and for hanging files | On a small node that is one thread, so a file that fails at once would wait a minute for each that hangs |
| **Keep a source's retries apart once one of them has failed too** | Built, in `dispatch/quarantine.rs`, with the sources that hang |

One success frees all sources, since their cause may have been the same. A source that still fails is back after one batch.

Only a first try that hangs blames its source. A file that has hung stays apart by itself, so it cannot blame its source again.

**Cost.** A failing file that recovers alone waits for its turn among its source's other failing files. A sound file in a batch with hung ones of its own source is still taken to hang too.
