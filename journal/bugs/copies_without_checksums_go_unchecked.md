# One flipped bit stayed in a backup or a restored index, with exit 0

**Found by** the tester of the operator's tools (a model).

**How it showed.** After one bad read or upload, the sealed key or an audit record was wrong in every later backup, and no node started on the restore. A restore likewise left a corrupt ledger run or checkpoint.

**Cause.** Only segments, blobs and alerts were checked. A restore checked the backup's ledger, not its copy.

**Fix.** Every copy that no checksum covers is compared with a second read of its origin, and read back. A restore reads its new checkpoint and run before it writes the head. A process that is killed between a bad upload and its reading back can still leave it.

**Test.** `a_bit_that_flips_on_its_way_into_a_backup_does_not_stay` and `a_bit_that_flips_on_its_way_out_of_a_backup_does_not_stay`.

**Cost.** Two more reads of each such object. A restore thus reads the catalog twice more.
