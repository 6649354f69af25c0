# With the index at a bucket's root, backups copy the logs of a removed source in that bucket, and a restore writes them back

**Found by** a tester (a model).

**How it showed.** The index is at a bucket's root, and a source lies in a folder of that bucket, which `source add` allows. Once the source is removed, each backup takes all its log files for the index's own loose objects and copies them, and a restore in place writes them into the logs' folder again, though their owner has deleted them since. Promise (P33: logs are never written to; backup.md, what a backup holds). Control: the source is not removed.

**Cause**, as far as it was traced by reading the code of the time: backup/src/listing.rs:101-121: every object outside the known folders and the present sources is a loose object; restore.rs:184-196 writes them.

**Fix.** Backups and restores take only the folders that an index writes. The first fix did so only at a bucket's root, so that a new folder could not be forgotten elsewhere. That left the logs of a removed source inside a prefix or a directory. Now the test of the backup's guide checks that a real index has no folder that backups do not know.

**Test.** `only_the_indexs_own_folders_are_backed_up` in `backup/tests/backup.rs`.
