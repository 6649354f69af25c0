# A notification was believed too much, and too little

**Found by** the tester of clients (a model). All but the last were regressions of [the fix that made it evidence](notified_file_deleted_leaves_no_gap.md).

| How it showed | Cause | Fix |
|---|---|---|
| A reader's token made everyone's answers partial, for years ahead | Any token was believed, with its date | Only a queue and an admin are. A date counts up to the present |
| Each event failed a file in a bucket of the same name on another server | An event names no server | A queue's events are of its own server. A posted one is no evidence if the other server has the key |
| A repeated event made a gap of a deleted file that was no log | Its entry was dropped | A failed object that is forgotten keeps a row |
| An object that was lost under a key used before left no gap | Any entry accounted for it | Only one of that version or a later one does |

**Left.** A posted event whose object is on neither server is a gap in both sources. A reader's event of an object that is already gone leaves none.

**Test.** The last three in `indexer/tests/indexing/notified.rs`.

**Cost.** A row for each failed object that was deleted, and a read for each event if buckets share a name.
