# A failed file stays failed after its folder is made anew

**Found by** the tester of the fixes to discovery (a model).

**How it showed.** After `rm -r sub; mkdir sub`, answers are partial while the folder is empty.

**Cause.** An untouched folder passes for a bare mount point, since [the fix for absent volumes](failed_files_forgotten_without_volume.md).

**Fix.** A folder that was made after the file was seen is passed over, and the nearest that was there before tells whether something was removed.

**What looks alike.** The source's own folder has none above it. Made anew, it is the same as the fresh mount point of a container that starts without its volume. `a_failed_file_stays_failed_while_its_volume_is_away` makes exactly that state, and the gap stays until the folder is written to.

**Test.** `a_failed_file_is_forgotten_once_its_folder_is_made_anew`.

**Cost.** A look at each folder above a failed file that has gone.
