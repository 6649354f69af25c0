# A denied version was never read if its key's next log started with the same lines

**Found by** a tester (a model).

**How it showed.** An undated log is deleted and begun anew with the same first lines, while reads of versions are denied for a few seconds. The deleted version's lines were never shown and never alerted, and no gap remained.

**Cause.** The version's gap was ended by the proof that its bytes are the start of the present object, though a delete marker lay between the two.

**Fix.** The key's history is asked first. Across a deletion or an empty version no proof ends the gap, so the version is read once it can be.

**Test.** `a_denied_version_is_not_taken_for_the_start_of_the_log_after_its_deletion_on_minio`.
