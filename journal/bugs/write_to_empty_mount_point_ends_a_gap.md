# One write under an empty mount point ends the gaps of the volume's failed files

**Found by** a tester (a model).

**How it showed.** A source has a failed file. Its volume goes away, and a program writes one line under the empty mount point. The gap is forgotten, so a hunt for what the failed file may hold is complete and empty until the volume is back. Breaks P29, as a listed look-alike. Control: the gap stays while the mount point is empty.

**Cause.** A failed file counted as removed once its nearest folder had changed, and a write changes a bare mount point.

**Fix.** The entry of a failed local file notes the inode and birth of each folder above it. Its gap ends only if the nearest folder that is not new is one of those. A source's own folder that is made anew proves nothing, also for entries from before format 7.

**Test.** `a_write_under_a_bare_mount_point_ends_no_gap`.

**Cost.** After a source's own folder is replaced, its failed files must be dismissed.
