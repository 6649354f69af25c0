# Backing up an index

## The problem

A backup meant stopping every node and copying the whole index: 430 TB at 11 PB of logs. An export could be taken online, but it lacked the alerts, which came back as
`Evidence lost`, and it read the whole ledger each time. That took 3.1 s and 134 MB at a million files, so 38 minutes and 98 GB at 730 million (extrapolated). Nothing keeps the ledger's
objects for more than ten minutes, so at that size it would never have finished.

## What to copy

None of the rivals was built. Their figures are calculated for 10 billion files, whose ledger is 1.3 TB.

| Option | |
|---|---|
| A list of what matters: rules, tokens, destinations | Small, but each later feature must remember to add itself. Without the ledger, every old match would page again |
| Ship the log of commits, and replay it | The leader deletes commits within minutes, so the backup could never pause. A restore would replay years |
| Bucket replication | Asynchronous and unordered, so a head may arrive before its objects. It copies deletions too |
| **Copy the immutable objects under their own keys, and the head last** | Knows nothing of what they mean. It costs what was written, and compaction writes a row up to seven times |

Catalog objects have no pins, and adding some would have put the backup into the leader's loop. Instead a backup that finds an object gone starts again from a newer commit, and keeps
what it has. Short-lived objects are small and are copied first, so this ends even where the leader deletes after one second. All later reading is of the copy, which also checks it.

Three things grow without bound, and none may be listed whole:

| | How the new ones are found |
|---|---|
| Alert batches | By their position in the ledger |
| Audit records | By listing from the folder of the last one indexed. A record can be stored long after the time in its key, so the ledger's new entries name further folders |
| Segments with copies | From the entries in the ledger's new runs, and by following last time's segments through their merges |

Objects that no rule covers are copied whatever they are. Each version gets a key of its own. Overwriting the nodes' sealed key in place would have let a backup that was cut short, after a
change of cluster key, spoil the one before.

## Detecting again within five minutes

Copying the ledger first takes 22 minutes at 1 GB/s, and a year of alert batches, 63 million objects at two a second, five hours at 3,500 writes a second. Reading only the recent part is not enough: to know that
a file is new, a node asks every run. So a restore writes only the snapshot and the head, and nodes read from the backup whatever the index lacks. That is one wrapper around their store.

The command does the copying, and not a duty on the nodes. It is then the same code whether or not the nodes can reach the backup, and its end tells the operator that the backup is free.
Search workers do not fall back, so segments are copied first. The audit log's source waits for the end, or a listing would take most of its files for deleted.

A segment that is not in the backup stays in the snapshot as *lost*: it has no objects, and only names a gap. Keeping it as merely damaged would cost every hunt a 404 for each, and every node a list
of all replaced files ([damage.md](damage.md)).

## Tokens

A revocation after the backup is lost with the index, and so is its audit record. Suspending every token until an admin confirms it would also stop the notifications and programs that detection depends on,
at the worst time. So the restore lists the tokens before it writes, asks on a terminal, and revokes the named ones in the first snapshot. A script that names none brings all back.

## Copies

A copy of a gone line lies in a segment, beside the index of files that can be read again, and merges mix everything. In 70 MB of logs with ten small objects that were overwritten, the first version backed up the whole index: 9.7 MB.
At true size each such object would bring in a segment of 100 GB.

| Option | |
|---|---|
| Cut the copies out of each segment for the backup | Reads every merged segment whole, on one node |
| Give sources that keep copies their own segments | Misses the odd overwritten object in a large source, which is the costly case |
| **Give the copied blocks their own segments, from the first** | The same backup takes 32 kB. The index has 3 segments and not 2, and routers cover both kinds together |

The backup still asks the ledger which segments hold copies, and not the segments' mark. So those of earlier releases, which are mixed, are backed up too. A first version named only unmarked segments for a file that was not noted as
kept apart. A test that strips that note then showed lines twice, so now only a file with no copy at all is ruled out of the marked ones.

### Which copies

At first a file that was copied only for its format was left out until it had gone, since it could be read again like any other. But the manual lets Parquet be archived or deleted once it is indexed. A drill deleted
six such files after the last backup, and the restore lost their 39 rows.

| Option | |
|---|---|
| Tell users of Parquet to give `--segments all` | The default would still lose rows |
| Add Parquet to the reasons for which a copy is backed up | UTF-16 and files that are compressed twice would be lost in the same way |
| **Back up every file that is copied whole, whatever the reason** | One rule and less code. The backup holds those files' whole index: 710 MB for 435 MB of Parquet, going by the index's measured size. A mixed segment of 0.3.0 is backed up whole for one such file |

A file's first block decides whether it goes to the segments of copies. Deciding for each block would spread a file that is copied in part over both kinds, while its entry names only one.

## Measured

A release build, two nodes of two cores, and the stand-in store at S3's latency. Files hold one line. One run each, on 32 cores at a load of about 30.

| Files | 20,000 | 200,000 |
|---|--:|--:|
| First backup | 2.6 s, 4.0 MB | 3.5 s, 32 MB |
| The next, after ten more files; objects copied beside the manifest | 1.6 s, 1.7 kB | 1.5 s, 0.4 kB |
| From `spoor restore` until nodes may start | 1.2 s | 1.2 s |
| Until a file that landed after the backup has alerted | 2.8 s | 2.9 s |

Nothing was run at true size. There a restore's first step also reads and writes a snapshot of some hundred megabytes, and lists 84,000 ledger objects in 84 requests: under a minute by calculation. Each backup makes that listing too,
and copies the snapshot whenever the leader has written a new one.

In the simulation, backups ran through all its faults, two at once and often cut short. Each of 340 seeds then deleted the index and restored it, and none failed.

## Left

- One node copies everything. A first backup of 1.3 TB is about an hour at 400 MB/s (calculated), and segments are not collected meanwhile.
- A segment or blob that was corrupt before it was first copied is copied so. Only the catalog's objects are checked.
- Of a zstd file whose large frames were copied for speed, the ledger knows no copy. Its segment is not backed up for it.
- The backup uses the nodes' own credentials, so whoever can delete the index with them can delete the backup. Versioning on the backup's bucket guards against that.
