# Two hosts' equal lines were merged in a bucket

**Found by** the tester of the fixes to changing files (a model).

**Showed.** One host lost its lines and alerts, in four layouts.

**Cause.** The fixes for moves, compaction and quiet logs were wider than they had to be.

**Fix.** A joined file has no lines of its own. A longer object under an unrelated key takes none that was known to be deleted before it came. Objects of one name in two folders are two while both are there. One instant is enough only for a name that ends in its generation, or that comes from a live log's.

**Test.** `objects_of_two_hosts_that_say_the_same_both_alert` in `indexer/tests/histories/rewrites.rs`.
