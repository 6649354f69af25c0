# Backfills, and the order of reading

Both faults came from one habit: treating a file that waits as if it did not exist yet.

## A hunt during a backfill said "complete"

Thirty old objects held an address, their reads were delayed, and a hunt right after `source add` was complete and empty. The lag
said so, but nobody reads a lag of three weeks as "this answer is wrong".

| Option | Why not |
|---|---|
| Derive the gap from the lag that each node has heard | A node that has not heard yet would say "complete", and a restart forgets it |
| A gap while tasks of the kind `Historical` wait | A log that grows before its first read is queued as fresh, and so are files that a wider `--include` or a restore brings to light |
| A gap unless a register says "done" | Every source would be partial for a full listing after the upgrade |
| **A register that is set in the commit which causes the backfill** | Chosen |

The register is in the snapshot that a search has anyway, so a hunt makes no request for it. It ends by compare-and-swap after the same
order that `status --wait` gives, so it cannot end early, and a change that begins another meanwhile is not lost. It stays afterwards,
because a later page of a search reads the segments of its first.

The gap does not narrow as the backfill goes on. The largest files go first, and a copied bucket's dates say nothing, so the newest
unread file would rarely move. The price of the simple ending is one more full listing each time the duty moves during a backfill.
A longer retention already had a gap of this kind.

## A compacted table doubled

A Parquet file takes its rows from saved files only. Three things had to hold for a table that was there before its source:

1. Discovery lists by key, so it withholds a folder's old files until all of the folder is listed and queued.
2. The dispatcher queues only a folder's oldest file, and its lease takes along those behind it. Filtering the queue at each
   lease was rejected unbuilt, since it would walk 400,000 files.
3. A job hunts each file's first row in its own uploaded segments too, and puts a file back if an older one has that row. Putting
   back every file whose times overlap was rejected: with several writers that is one commit a file.

Numbered names such as `part-2.parquet` count as namesakes, and every other one was left out of its batch. That broke the order, so a
table's files no longer make way for namesakes.

A pipeline would keep a large flat folder parallel: jobs read ahead, and wait only to commit. It needs a new call and a cure for
deadlocks, and was not built. No speed was measured. A folder of a million small files is 500 batches in a row.

Judging a part by a whole that is already saved would need no order at all. But a file whose rows are all in one other may be
another writer's, and the table of evidence is closed.

## Smaller faults of indexing again

- A copy that lacked misdated rows was given today's reading, so nothing fetched its file again. It now stays kept, with a gap.
- Format 4 left no clue of how an object opens. While such entries may exist, a new object's first line is hunted.
- A rule whose old matches are lost found nothing new. They are now recorded again if the rule or the settings have changed. Doing so
  for every reading would have repeated, in one upgrade, every alert that format 4 had expired. So in such a file an upgrade judges each line in
  the old reading too, and records only what that does not match.
- Equal lines that a trim divided still share one match. A recorded number may be of any earlier numbering, so taking a wrong number for doubt
  would record nearly every match of a rolling log twice. The exact cure is to store, at the trim, how many equal lines the other part took.
  That was a wrong guess: [they are now counted when a part is indexed again](bugs/lost_alerts_hide_new_matches.md#equal-lines-that-a-trim-divided).

## Each part was read again for every later one

A hunt of a first row opens up to 64 blocks that have its time and words. With many writers and no rare word, those are the same blocks for each file, and 2,000 small files took 27 s of CPU for 1.4.
The first rows of a batch are now hunted together: a block is opened once, and only the hashes of the hunted rows in it are kept. For 60 files that cut the reads of the index from 1,064 to 222.
Each file still probes the index by itself.

## A backfill that was recorded after it had ended

A source from before format 6 has no record of its backfill, so its discoverer commits one while old files wait. Under load that commit once landed after
`status --wait` had returned, and the next answer was partial for nothing. A wait that finds no record now writes an ended one, which has the late commit refused.
