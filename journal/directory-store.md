# Compare-and-swap on a directory

## The problem

The catalog commits by swapping one object, and `object_store`'s local store has no `If-Match`. A laptop
must run the same code as a cluster, with several node processes on one directory, and a paused process
may cost time but must not stop failover.

## Options

1. **`flock` around compare and rename.** Ten lines, and wrong for us: a leader that is stopped while it
   holds the lock stops every successor for as long as it is stopped. The lock would be held across an
   fsync, which is a large share of a busy leader's time.
2. **Numbered versions, created with `link`.** No lock, but old versions must be deleted, and then a
   stalled writer can create a deleted number and believe that it won.
3. **Stage, delete rivals' staged files, check the version, rename.** Of two writers that both pass the
   check, the one that staged later has deleted the other's file, so at most one rename succeeds. A paused
   writer holds nothing. Two writers can delete each other's file; both then retry after a random pause.

We chose the third. `spoor-store`'s tests race six writers on one counter, and pause a writer just before
its rename.

## A trap

The local store's version is inode, modification time and size. With two files renamed over each other,
inodes alternate, file times move in steps of milliseconds, and heads are often of equal size, so an old
version could come back. Each swap sets the file's time to at least a microsecond after the previous one's.
