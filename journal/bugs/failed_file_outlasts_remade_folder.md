# A failed file stays failed after its folder is made anew

**Found by** the tester of the fixes to discovery (a model).

**How it showed.** After `rm -r sub; mkdir sub`, answers are partial while the folder is empty.

**Cause.** An untouched folder passes for a bare mount point, since [the fix for absent volumes](failed_files_forgotten_without_volume.md).

**Fix.** None yet.

**Test.** None.
