# Failed files were forgotten while no node had their volume

**Found by** a tester of the last fixes (a model).

**How it showed.** The gap of a failed file ended when its volume was unmounted.

**Cause.** A failed file is forgotten once it is removed, and any absence passed for that.

**Fix.** Removing a file changes the nearest folder that remains. So the entry stays if that folder has not changed since the source was added and the file written, or since the folder was made.
Keeping the folder's inode would need a rule for a folder that is replaced on purpose.

**Test.** `a_failed_file_stays_failed_while_its_volume_is_away`.

**Cost.** If a folder is replaced by an empty one, its failed files stay until that is written to. A mount point that is written to looks the same as such a folder, so they are then forgotten, and fail again when the volume is back.
