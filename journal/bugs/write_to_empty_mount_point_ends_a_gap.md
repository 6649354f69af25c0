# One write under an empty mount point ends the gaps of the volume's failed files

**Found by** a tester (a model).

**How it showed.** A source has a failed file. Its volume goes away, and a program writes one line under the empty mount point. The gap is forgotten, so a hunt for what the failed file may hold is complete and empty until the volume is back. Breaks P29, as a listed look-alike. Control: the gap stays while the mount point is empty.

**Cause**, as far as it was traced by reading the code of 0.5.0: not traced.

**It stands.** No fix has been tried.

**Test.** `known_issue_write_to_empty_mount_point_ends_a_gap`, which is expected to fail.
